using System;
using System.Collections;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Reflection;
using System.Text;

namespace Murmuration.Games
{
    /// <summary>A game's values as JSON, which .NET Standard 2.0 lacks. The same value is always the same text.</summary>
    internal static class Json
    {
        const int MaxDepth = 64;
        static readonly CultureInfo Plain = CultureInfo.InvariantCulture;
        static readonly ConcurrentDictionary<Type, FieldInfo[]> fields = new ConcurrentDictionary<Type, FieldInfo[]>();
        static readonly ConcurrentDictionary<Type, string> faults = new ConcurrentDictionary<Type, string>();

        /// <summary>An object that was read. Of members with one name, the dictionary has the last.</summary>
        internal sealed class Members : Dictionary<string, object>
        {
            internal readonly List<KeyValuePair<string, object>> InOrder = new List<KeyValuePair<string, object>>();

            /// <summary>The values of some fields. Those that share a <see cref="Name"/> take its last members, in the order that they were written.</summary>
            internal object[] Of(FieldInfo[] fields)
            {
                var left = new List<KeyValuePair<string, object>>(InOrder);
                var values = new object[fields.Length];
                for (int at = fields.Length - 1; at >= 0; at--)
                {
                    string name = Name(fields[at]);
                    int found = left.FindLastIndex(it => it.Key == name);
                    if (found < 0) throw new KeyNotFoundException($"a value lacks {name}");
                    values[at] = left[found].Value;
                    left.RemoveAt(found);
                }
                return values;
            }
        }

        /// <summary>A value as it was when this was made.</summary>
        internal sealed class Written
        {
            internal readonly string Text;

            internal Written(object value) { Text = Write(value); }
        }

        internal static FieldInfo[] Fields(Type type) => fields.GetOrAdd(type, it =>
        {
            var own = it.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic | BindingFlags.DeclaredOnly);
            var all = it.BaseType == null ? own : own.Concat(Fields(it.BaseType));
            return all.OrderBy(field => field.Name, StringComparer.Ordinal).ToArray();
        });

        /// <summary>An enum counts as its underlying type.</summary>
        static bool IsWhole(Type type) => Type.GetTypeCode(type) >= TypeCode.SByte && Type.GetTypeCode(type) <= TypeCode.Int64;

        static bool IsStruct(Type type) => type.IsValueType && !type.IsPrimitive && Type.GetTypeCode(type) == TypeCode.Object;

        /// <summary>Throws unless values of a type never change, and are alike on every machine.</summary>
        internal static void RequireValue(Type type, string name)
        {
            if (Fault(type) != null)
                throw new ArgumentException($"{name}{Fault(type)}; use bool, string, integers up to long, enums, structs of those, or a readonly Table of the game");
        }

        /// <summary>Why a state cannot hold a type, in words that follow a field's name, or else null.</summary>
        static string Fault(Type given) => faults.GetOrAdd(Nullable.GetUnderlyingType(given) ?? given, type =>
        {
            if (!IsStruct(type)) return IsWhole(type) || type == typeof(string) || type == typeof(bool) ? null : $" cannot be a {type.Name}";
            // Reflection shows only the first element of these.
            if (type.CustomAttributes.Any(it => it.AttributeType.Name == "UnsafeValueTypeAttribute" || it.AttributeType.Name == "InlineArrayAttribute"))
                return " cannot be a fixed buffer or an inline array";
            return Fields(type).Where(it => Fault(it.FieldType) != null).Select(it => $".{it.Name}{Fault(it.FieldType)}").FirstOrDefault();
        });

        /// <summary>The path to a null string in a value that can be written, or else null.</summary>
        internal static string NullText(object value)
        {
            if (value == null || value is IConvertible) return null;
            if (value is IEnumerable && Fault(value.GetType()) != null) return null;
            foreach (FieldInfo field in Fields(value.GetType()))
            {
                object part = field.GetValue(value);
                string rest = part == null && field.FieldType == typeof(string) ? "" : NullText(part);
                if (rest != null) return $".{Name(field)}{rest}";
            }
            return null;
        }

        internal static string Write(object value) => Write(new StringBuilder(), value, 0).ToString();

        static StringBuilder Write(StringBuilder json, object value, int depth)
        {
            if (depth++ > MaxDepth) throw new ArgumentException("a value contains itself, or nests too deeply");
            if (value == null) return json.Append("null");
            if (value is Written) return json.Append(((Written)value).Text);
            if (value is bool) return json.Append((bool)value ? "true" : "false");
            if (value is string)
            {
                json.Append('"');
                foreach (char it in (string)value)
                    if (it < ' ' || it > '~' || it == '"' || it == '\\') json.Append("\\u").Append(((int)it).ToString("x4"));
                    else json.Append(it);
                return json.Append('"');
            }
            if (IsWhole(value.GetType())) return json.Append(Convert.ToInt64(value).ToString(Plain));
            int count = 0;
            // What is loaded by its fields is saved by them, even if it can be enumerated.
            if (value is IEnumerable && !(value is Game) && Fault(value.GetType()) != null)
            {
                json.Append('[');
                foreach (object item in (value as ITable)?.Cells ?? (IEnumerable)value) Write(count++ > 0 ? json.Append(',') : json, item, depth);
                return json.Append(']');
            }
            if (value is IConvertible) RequireValue(value.GetType(), "a value");
            json.Append('{');
            foreach (FieldInfo field in Fields(value.GetType()))
                Write(Write(count++ > 0 ? json.Append(',') : json, Name(field), 0).Append(':'), field.GetValue(value), depth);
            return json.Append('}');
        }

        /// <summary>Compilers name the field of a property "&lt;Name&gt;", and then as they like.</summary>
        /// <remarks>Fields may share a name: those of a class and its base, and the explicit properties of a generic interface.</remarks>
        internal static string Name(FieldInfo field) => field.Name[0] == '<' ? field.Name.Substring(1, field.Name.IndexOf('>') - 1) : field.Name;

        /// <summary>What <see cref="Read(string)"/> gave, as a value of a type. It throws if that does not fit.</summary>
        internal static object As(Type type, object read, bool allowsNullText = true)
        {
            Type inner = Nullable.GetUnderlyingType(type);
            if (read == null && (inner != null || (allowsNullText && type == typeof(string)))) return null;
            type = inner ?? type;
            if (read?.GetType() == type) return read;
            if (read is long && type.IsEnum) return Enum.ToObject(type, As(Enum.GetUnderlyingType(type), read));
            if (read is long && IsWhole(type)) return Convert.ChangeType(read, type, Plain);
            var members = read as Members;
            if (members == null || !IsStruct(type)) throw new FormatException($"expected a {type.Name}");
            object value = Activator.CreateInstance(type);
            object[] values = members.Of(Fields(type));
            int at = 0;
            foreach (FieldInfo field in Fields(type)) field.SetValue(value, As(field.FieldType, values[at++], allowsNullText));
            return value;
        }

        /// <summary>Lists, dictionaries, strings, longs, doubles, bools and null. The native library has checked the syntax.</summary>
        internal static object Read(string json)
        {
            int at = 0;
            return Read(json, ref at);
        }

        static char Peek(string json, ref int at)
        {
            while (json[at] <= ' ' || json[at] == ',' || json[at] == ':') at++;
            return json[at];
        }

        static object Read(string json, ref int at)
        {
            char first = Peek(json, ref at);
            int start = at++;
            if (first == '"') return ReadText(json, ref at);
            if (first == '[')
            {
                var items = new List<object>();
                while (Peek(json, ref at) != ']') items.Add(Read(json, ref at));
                at++;
                return items;
            }
            if (first == '{')
            {
                var members = new Members();
                while (Peek(json, ref at) != '}') members.InOrder.Add(new KeyValuePair<string, object>((string)Read(json, ref at), Read(json, ref at)));
                foreach (var member in members.InOrder) members[member.Key] = member.Value;
                at++;
                return members;
            }
            while (at < json.Length && json[at] > ' ' && ",]}".IndexOf(json[at]) < 0) at++;
            if (first == 'n') return null;
            if (first == 't' || first == 'f') return first == 't';
            string digits = json.Substring(start, at - start);
            long whole;
            if (long.TryParse(digits, NumberStyles.AllowLeadingSign, Plain, out whole)) return whole;
            double number;
            return double.TryParse(digits, NumberStyles.Float, Plain, out number) ? number : double.NaN;
        }

        static string ReadText(string json, ref int at)
        {
            for (StringBuilder text = null; ;)
            {
                int start = at;
                while (json[at] != '"' && json[at] != '\\') at++;
                string part = json.Substring(start, at - start);
                if (json[at++] == '"') return text?.Append(part).ToString() ?? part;
                text = (text ?? new StringBuilder()).Append(part);
                char code = json[at++];
                text.Append(code == 'u' ? (char)Convert.ToInt32(json.Substring((at += 4) - 4, 4), 16) : "\"\\/\b\f\n\r\t"["\"\\/bfnrt".IndexOf(code)]);
            }
        }
    }
}
