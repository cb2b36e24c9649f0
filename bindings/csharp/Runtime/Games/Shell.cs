using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Reflection;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Text;

namespace Murmuration.Games
{
    /// <summary>One version of a game: its fields and its methods.</summary>
    internal sealed class RuleBook
    {
        readonly Type type;
        readonly Dictionary<string, Tuple<MethodInfo, Type[], bool>> methods = new Dictionary<string, Tuple<MethodInfo, Type[], bool>>();

        internal RuleBook(Type type)
        {
            this.type = type;
            foreach (FieldInfo field in Json.Fields(type))
            {
                bool isTable = field.IsInitOnly && typeof(ITable).IsAssignableFrom(field.FieldType);
                foreach (Type part in isTable ? field.FieldType.GetGenericArguments() : new[] { field.FieldType }) Json.RequireValue(part, field.Name);
            }
            for (Type it = type; it != null; it = it.BaseType)
                foreach (MethodInfo method in it.GetMethods(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic | BindingFlags.DeclaredOnly))
                    Add(method);
            Game one = Create(), other = Create();
            foreach (FieldInfo field in Json.Fields(type).Where(it => typeof(ITable).IsAssignableFrom(it.FieldType)))
                if (field.GetValue(one) == field.GetValue(other)) throw new ArgumentException($"each {type.Name} must make a new Table for {field.Name}");
        }

        void Add(MethodInfo method)
        {
            Type[] types = method.GetParameters().Select(it => it.ParameterType).ToArray();
            bool isMove = Attribute.IsDefined(method, typeof(MoveAttribute)), isRule = types.FirstOrDefault() == typeof(Context);
            bool isKnown = methods.ContainsKey(method.Name);
            if (isRule ? isKnown && methods[method.Name].Item1.DeclaringType == method.DeclaringType : isMove)
                throw new ArgumentException($"{method.Name} must take a Context first, and have no overload");
            // An iterator that is no move may be another rule's helper, so it is refused only as a timer.
            if (isRule && (IsAsync(method) || (isMove && IsIterator(method)))) throw Unending(method.Name);
            if (isMove) foreach (Type it in types.Skip(1)) Json.RequireValue(it, $"a parameter of {method.Name}");
            if (isRule && !isKnown) methods[method.Name] = Tuple.Create(method, types, isMove);
        }

        static bool IsAsync(MethodInfo method) =>
            method.IsDefined(typeof(AsyncStateMachineAttribute), false) || method.ReturnType.GetMethod("GetAwaiter", Type.EmptyTypes) != null;

        /// <summary>Mono's compiler does not mark an iterator, but names its class after it.</summary>
        static bool IsIterator(MethodInfo method) => method.IsDefined(typeof(StateMachineAttribute), false) || (method.ReturnType.IsInterface
            && method.DeclaringType.GetNestedTypes(BindingFlags.NonPublic).Any(it => it.Name.StartsWith($"<{method.Name}>c__Iterator", StringComparison.Ordinal)));

        static ArgumentException Unending(string rule) =>
            new ArgumentException($"{rule} must run to its end at once, so it cannot be async or an iterator; use ctx.After to go on later");

        /// <summary>Throws unless a timer can make this call.</summary>
        internal void RequireTimer(object[] call)
        {
            if (Bind(Json.Read(Json.Write(call)), false) == null) throw new ArgumentException($"no method of the game fits {Json.Write(call)}");
            if (IsIterator(methods[(string)call[0]].Item1)) throw Unending((string)call[0]);
        }

        internal static object[] Call(string name, object[] arguments) => new object[] { name }.Concat(arguments).ToArray();

        /// <summary>A value from any player, alone in an array, or null if it is not of the type.</summary>
        internal static object[] Fit(Type type, object read, bool allowsNullText = false)
        {
            try { return new[] { Json.As(type, read, allowsNullText) }; }
            catch (Exception error) when (error is FormatException || error is OverflowException || error is KeyNotFoundException) { return null; }
        }

        /// <summary>The rule that a call names, or null if the call fits none.</summary>
        internal Action<Game, Context> Bind(object read, bool mustBeMove)
        {
            var call = read as List<object>;
            Tuple<MethodInfo, Type[], bool> rule;
            if (!methods.TryGetValue(call?.FirstOrDefault() as string ?? "", out rule)) return null;
            if ((mustBeMove && !rule.Item3) || call.Count != rule.Item2.Length) return null;
            var arguments = new object[call.Count];
            for (int at = 1; at < call.Count; at++)
            {
                object[] fit = Fit(rule.Item2[at], call[at], !mustBeMove);
                if (fit == null) return null;
                arguments[at] = fit[0];
            }
            return (game, ctx) =>
            {
                arguments[0] = ctx;
                rule.Item1.Invoke(game, arguments);
            };
        }

        internal Game Create() => (Game)Activator.CreateInstance(type, true);

        internal Game Load(object saved)
        {
            Game game = Create();
            object[] values = ((Json.Members)saved).Of(Json.Fields(type));
            int at = 0;
            foreach (FieldInfo field in Json.Fields(type))
            {
                object value = values[at++];
                if (typeof(ITable).IsAssignableFrom(field.FieldType)) ((ITable)field.GetValue(game)).Load((List<object>)value);
                else field.SetValue(game, Json.As(field.FieldType, value));
            }
            return game;
        }
    }

    /// <summary>Unity's ahead-of-time compiler looks for an attribute of this name on a callback.</summary>
    internal sealed class MonoPInvokeCallbackAttribute : Attribute
    {
        internal MonoPInvokeCallbackAttribute(Type type) { }
    }

    /// <summary>Holds the final state and the predicted one. <c>crates/game/src/shell</c> has the orders.</summary>
    internal sealed unsafe class Shell
    {
        /// <summary>How to undo what the running rule has done.</summary>
        [ThreadStatic] internal static List<Action> Changes;
        [ThreadStatic] static Shell asking;
        static readonly Native.murmuration_game_shell_delegate callback = OnOrder;

        internal readonly SortedDictionary<long, RuleBook> Books = new SortedDictionary<long, RuleBook>();
        internal readonly Game[] States = new Game[2];
        /// <summary>What the rules have thrown by mistake, since this was last emptied.</summary>
        internal readonly Queue<Exception> Mistakes = new Queue<Exception>();
        /// <summary>A field of the final state that was changed outside a rule, since this was last cleared.</summary>
        internal string Meddled;
        /// <summary>Each state's fields as the last call left them.</summary>
        readonly object[] left = new object[2];
        readonly long[] versions = new long[2];
        readonly List<Action> guesses = new List<Action>();
        GCHandle reply;
        Exception failure;

        internal Shell(Type newest)
        {
            for (Type it = newest; it != null; it = it.GetCustomAttribute<RulesVersionAttribute>()?.Previous)
            {
                int version = it.GetCustomAttribute<RulesVersionAttribute>()?.Number ?? 1;
                if (Books.Count > 0 && version != Versions[0] - 1) throw new ArgumentException($"the version of {it.Name} must be {Versions[0] - 1}");
                Books[version] = new RuleBook(it);
            }
            Load(0, Versions[0], null);
        }

        internal long[] Versions => new[] { Books.Keys.First(), Books.Keys.Last() };

        /// <summary>Text with no half of a surrogate pair.</summary>
        internal static string WellFormed(string text) => Encoding.UTF8.GetString(Encoding.UTF8.GetBytes(text));

        /// <summary>Makes one call of the native game layer, which gives this shell its orders meanwhile.</summary>
        internal object Ask(PeerHandle handle, string verb, object request)
        {
            if (asking != null) throw new InvalidOperationException("a rule cannot use a session");
            string answer = null;
            PeerHandle.Call call = peer =>
            {
                byte* text;
                Code code;
                fixed (byte* name = Interop.CString(verb), json = Interop.CString(Json.Write(request)))
                    code = Native.murmuration_game((void*)peer, name, json, callback, &text);
                if (code == Code.Ok) answer = Interop.Text(text);
                return code;
            };
            // No code can watch a plain field, so what the program has written to one is undone here.
            if (left[0] != null) Meddled = RestoreFields(States[0], left[0]) ?? Meddled;
            if (left[1] != null) RestoreFields(States[1], left[1]);
            CultureInfo culture = CultureInfo.CurrentCulture;
            try
            {
                asking = this;
                CultureInfo.CurrentCulture = CultureInfo.InvariantCulture; // it decides how a rule sorts and formats
                Interop.Check(handle?.Use(call) ?? call(IntPtr.Zero));
                return Json.Read(answer);
            }
            catch (MurmurationException error) when (failure != null)
            {
                throw new MurmurationException(error.Code, $"{error.Message}: {failure}");
            }
            finally
            {
                asking = null;
                CultureInfo.CurrentCulture = culture;
                for (int index = 0; index < left.Length; index++) left[index] = States[index]?.CopyFields();
                if (reply.IsAllocated) reply.Free();
            }
        }

        [MonoPInvokeCallback(typeof(Native.murmuration_game_shell_delegate))]
        static byte* OnOrder(byte* order)
        {
            try
            {
                if (asking.reply.IsAllocated) asking.reply.Free();
                string answer = asking.Obey((List<object>)Json.Read(Interop.Text(order)));
                asking.reply = GCHandle.Alloc(Interop.CString(answer), GCHandleType.Pinned);
                return (byte*)asking.reply.AddrOfPinnedObject();
            }
            catch (Exception error)
            {
                asking.failure = error;
                return null;
            }
        }

        string Obey(List<object> order)
        {
            switch ((string)order[0])
            {
                case "save":
                    return Json.Write(States[0]);
                case "load":
                    Load((long)order[1], (long)order[2], order[3]);
                    break;
                case "undo":
                    Undo(guesses);
                    break;
                default:
                    return Run((string)order[0] == "guess", (long)order[1], (string)order[2], order[3], (List<object>)order[4]);
            }
            guesses.Clear();
            return "";
        }

        void Load(long index, long version, object saved)
        {
            States[index] = Books[version].Load(saved ?? Json.Read(Json.Write(Books[version].Create())));
            versions[index] = version;
        }

        /// <summary>Gives a game the fields of a copy, and returns the name of one that differed, or else null.</summary>
        static string RestoreFields(Game game, object copy)
        {
            string changed = null;
            foreach (FieldInfo field in Json.Fields(game.GetType()))
            {
                object value = field.GetValue(copy);
                if (value is ITable || Values.Compare(value, field.GetValue(game)) == 0) continue;
                field.SetValue(game, value);
                changed = Json.Name(field);
            }
            return changed;
        }

        static void Undo(List<Action> changes)
        {
            for (int at = changes.Count - 1; at >= 0; at--) changes[at]();
        }

        Action<Game, Context> Find(long index, string rule, object call)
        {
            switch (rule)
            {
                case "start": return (game, ctx) => game.Start(ctx);
                case "joined": return (game, ctx) => game.Joined(ctx);
                case "left": return (game, ctx) => game.Left(ctx);
                case "migrate":
                    return (old, ctx) =>
                    {
                        Game game = Books[versions[index] + 1].Create();
                        game.Migrate(ctx, old);
                        Load(index, versions[index] + 1, Json.Read(Json.Write(game)));
                    };
                default: return Books[versions[index]].Bind(call, rule == "move");
            }
        }

        string Run(bool isGuess, long index, string name, object call, List<object> facts)
        {
            Action<Game, Context> rule = Find(index, name, call);
            if (rule == null) return "\"malformed\"";
            Game game = States[index];
            long version = versions[index];
            object before = game.CopyFields();
            var ctx = new Context(Books[name == "migrate" ? version + 1 : version], facts);
            Action restore = () =>
            {
                RestoreFields(game, before);
                States[index] = game;
                versions[index] = version;
            };
            Changes = new List<Action> { restore };
            try
            {
                rule(game, ctx);
                bool hasAsked = ctx.Timers.Count + ctx.Told.Count > 0;
                string answer = hasAsked ? Json.Write(new { asked = new { timers = ctx.Timers, told = ctx.Told } }) : "";
                if (isGuess) guesses.AddRange(Changes);
                return answer;
            }
            // Other machines may have had the memory, so a lack of it is no refusal.
            catch (Exception thrown) when (!(thrown.GetBaseException() is OutOfMemoryException))
            {
                Undo(Changes);
                Exception error = thrown.GetBaseException();
                if (error is IllegalException) return Json.Write(new { illegal = WellFormed(error.Message) });
                if (index == 0) Mistakes.Enqueue(error);
                return Json.Write(new { failed = WellFormed(error.Message) });
            }
            finally { Changes = null; }
        }
    }
}
