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
    /// <summary>A game's values as JSON, which .NET Standard 2.0 lacks.</summary>
    internal static class Json
    {
        /// <summary>A row may nest 100 deep, within its table and the state.</summary>
        const int MaxDepth = 102;
        static readonly CultureInfo Plain = CultureInfo.InvariantCulture;
        static readonly ConcurrentDictionary<Type, FieldInfo[]> fields = new ConcurrentDictionary<Type, FieldInfo[]>();

        static FieldInfo[] Fields(Type type) => fields.GetOrAdd(type, it =>
        {
            var own = it.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic | BindingFlags.DeclaredOnly);
            return it.BaseType == null ? own : own.Concat(Fields(it.BaseType)).ToArray();
        });

        /// <summary>An enum counts as its underlying type.</summary>
        static bool IsNumber(Type type) => Type.GetTypeCode(type) >= TypeCode.SByte && Type.GetTypeCode(type) <= TypeCode.Decimal;

        static bool IsWhole(Type type) => IsNumber(type) && Type.GetTypeCode(type) <= TypeCode.UInt64;

        internal static string Write(object value) => Write(new StringBuilder(), value, 0).ToString();

        static StringBuilder Write(StringBuilder json, object value, int depth)
        {
            if (depth++ > MaxDepth) throw new ArgumentException("a value contains itself, or nests too deeply");
            if (value == null) return json.Append("null");
            if (value is bool) return json.Append((bool)value ? "true" : "false");
            if (value is string)
            {
                json.Append('"');
                foreach (char it in (string)value)
                    if (it < ' ' || it > '~' || it == '"' || it == '\\') json.Append("\\u").Append(((int)it).ToString("x4"));
                    else json.Append(it);
                return json.Append('"');
            }
            if (value is double || value is float)
            {
                double number = Convert.ToDouble(value);
                if (double.IsNaN(number) || double.IsInfinity(number)) throw new ArgumentException($"JSON has no {number}");
                return json.Append(number.ToString("G17", Plain));
            }
            if (IsNumber(value.GetType())) return json.Append(Convert.ToDecimal(value).ToString(Plain));
            if (value is IConvertible) throw new ArgumentException($"JSON has no {value.GetType().Name}");
            int count = 0;
            var map = value as IDictionary;
            if (map == null && value is IEnumerable)
            {
                json.Append('[');
                foreach (object item in (IEnumerable)value) Write(count++ > 0 ? json.Append(',') : json, item, depth);
                return json.Append(']');
            }
            Action<string, object> member = (name, it) => Write(Write(count++ > 0 ? json.Append(',') : json, name, 0).Append(':'), it, depth);
            json.Append('{');
            if (map != null) foreach (DictionaryEntry it in map) member(Convert.ToString(it.Key, Plain), it.Value);
            else foreach (FieldInfo field in Fields(value.GetType())) member(Name(field), field.GetValue(value));
            return json.Append('}');
        }

        /// <summary>Compilers name the field of a property "&lt;Name&gt;", and then as they like.</summary>
        static string Name(FieldInfo field) => field.Name[0] == '<' ? field.Name.Substring(1, field.Name.IndexOf('>') - 1) : field.Name;

        /// <summary>What <see cref="Read(string)"/> gave, as a new value of a type. It throws if that does not fit.</summary>
        internal static object As(Type type, object read)
        {
            if (read == null && (!type.IsValueType || Nullable.GetUnderlyingType(type) != null)) return null;
            type = Nullable.GetUnderlyingType(type) ?? type;
            if (type == typeof(object) || (read is IConvertible && read.GetType() == type)) return read;
            if (read is long && type.IsEnum) return Enum.ToObject(type, As(Enum.GetUnderlyingType(type), read));
            if (IsNumber(type) && (read is long || (read is double && !IsWhole(type))))
                try { return Convert.ChangeType(read, type, Plain); }
                catch (OverflowException) { }
            var items = read as List<object>;
            var members = read as Dictionary<string, object>;
            Type kind = type.IsGenericType ? type.GetGenericTypeDefinition() : null;
            Type[] parts = type.GetGenericArguments();
            if (items != null && (type.IsArray || kind == typeof(List<>)))
            {
                Array array = Array.CreateInstance(type.GetElementType() ?? parts[0], items.Count);
                for (int at = 0; at < items.Count; at++) array.SetValue(As(array.GetType().GetElementType(), items[at]), at);
                return type.IsArray ? array : Activator.CreateInstance(type, array);
            }
            if (members != null && kind == typeof(Dictionary<,>))
            {
                var map = (IDictionary)Activator.CreateInstance(type);
                foreach (var it in members) map[Convert.ChangeType(it.Key, parts[0], Plain)] = As(parts[1], it.Value);
                return map;
            }
            if (members == null || Type.GetTypeCode(type) != TypeCode.Object || typeof(IEnumerable).IsAssignableFrom(type))
                throw new FormatException($"expected a {type.Name}, and the value is {Write(read)}");
            object value = Activator.CreateInstance(type, true);
            foreach (FieldInfo field in Fields(type))
            {
                string name = Name(field);
                string found = members.ContainsKey(name) ? name : members.Keys.FirstOrDefault(it => name.Equals(it, StringComparison.OrdinalIgnoreCase));
                if (found != null) field.SetValue(value, As(field.FieldType, members[found]));
            }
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
                var members = new Dictionary<string, object>();
                while (Peek(json, ref at) != '}') members[(string)Read(json, ref at)] = Read(json, ref at);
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
            return double.TryParse(digits, NumberStyles.Float, Plain, out number) ? Nearest(digits, number) : double.NaN;
        }

        /// <summary>The double that is nearest to a decimal number. Mono's own `guess` can be a neighbour of that.</summary>
        static double Nearest(string text, double guess)
        {
            if (guess == 0 || double.IsInfinity(guess)) return guess;
            string[] parts = text.TrimStart('-').Split('e', 'E');
            int point = parts[0].IndexOf('.');
            int tens = (parts.Length > 1 ? int.Parse(parts[1], Plain) : 0) - (point < 0 ? 0 : parts[0].Length - point - 1);
            string digits = parts[0].Replace(".", "");
            // It is compared with the middle between a double and the next. A tie goes to the even one.
            Func<long, bool> isPast = it =>
            {
                long middle = 2 * (it >> 52 == 0 ? it : it & (1L << 52) - 1 | 1L << 52) + 1;
                int twos = Math.Max((int)(it >> 52), 1) - 1076;
                List<uint> own = Scaled(digits, tens, -twos), other = Scaled(middle.ToString(Plain), -tens, twos);
                int side = own.Count - other.Count;
                for (int at = own.Count; side == 0 && at-- > 0;) side = own[at].CompareTo(other[at]);
                return side > 0 || (side == 0 && it % 2 == 1);
            };
            long bits = BitConverter.DoubleToInt64Bits(Math.Abs(guess));
            while (bits >> 52 < 2047 && isPast(bits)) bits++;
            while (bits > 0 && !isPast(bits - 1)) bits--;
            return Math.Sign(guess) * BitConverter.Int64BitsToDouble(bits);
        }

        /// <summary>A whole number times those powers that are positive, lowest word first. `BigInteger` would need another assembly.</summary>
        static List<uint> Scaled(string digits, int tens, int twos)
        {
            var words = new List<uint>();
            Action<ulong, ulong> timesPlus = (factor, carry) =>
            {
                for (int at = 0; at < words.Count; at++, carry >>= 32) words[at] = unchecked((uint)(carry += words[at] * factor));
                if (carry > 0) words.Add((uint)carry);
            };
            foreach (char digit in digits) timesPlus(10, (ulong)(digit - '0'));
            for (; tens > 0; tens--) timesPlus(10, 0);
            for (; twos > 0; twos -= 31) timesPlus(1UL << Math.Min(twos, 31), 0);
            return words;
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
