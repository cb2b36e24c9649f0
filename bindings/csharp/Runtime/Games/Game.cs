using System;
using System.Collections.Generic;
using System.Linq;

namespace Murmuration.Games
{
    /// <summary>A game's whole state, in its fields, and its rules.</summary>
    /// <remarks>
    /// Each rule takes a <see cref="Context"/>, and may use nothing else: no clock, dice or static variable.
    /// It runs to its end at once, so it is neither async nor an iterator.
    /// One that throws leaves the state as it was. Collections are kept in a <see cref="Table{TKey, TValue}"/>.
    /// </remarks>
    public abstract class Game
    {
        /// <summary>Runs once, at the world's beginning.</summary>
        public virtual void Start(Context ctx) { }

        /// <summary>Runs when a player joins a world with presence.</summary>
        public virtual void Joined(Context ctx) { }

        /// <summary>Runs when a player leaves a world with presence.</summary>
        public virtual void Left(Context ctx) { }

        /// <summary>Fills a new state from that of the version before.</summary>
        public virtual void Migrate(Context ctx, Game old)
        {
            throw new InvalidOperationException($"{GetType().Name} must override Migrate");
        }

        internal object CopyFields() => MemberwiseClone();
    }

    /// <summary>Lets any player call a method. A call that does not fit its parameters is refused.</summary>
    [AttributeUsage(AttributeTargets.Method)]
    public sealed class MoveAttribute : Attribute { }

    /// <summary>The version of a game's rules, if that is not 1.</summary>
    [AttributeUsage(AttributeTargets.Class)]
    public sealed class RulesVersionAttribute : Attribute
    {
        internal readonly int Number;

        /// <summary>The class of the version before, which plays until the owner activates this one.</summary>
        public Type Previous;

        /// <summary>Names the version.</summary>
        public RulesVersionAttribute(int number) { Number = number; }
    }

    /// <summary>Throw it to refuse a move.</summary>
    public sealed class IllegalException : Exception
    {
        /// <summary>The reason is stored, so it must be the same at every peer.</summary>
        public IllegalException(string reason) : base(reason) { }
    }

    /// <summary>All that a rule may use besides the state. What it asks for happens only if it succeeds.</summary>
    public sealed class Context
    {
        internal readonly List<object> Timers = new List<object>(), Told = new List<object>();
        readonly RuleBook rules;
        readonly List<object> facts;

        internal Context(RuleBook rules, List<object> facts)
        {
            this.rules = rules;
            this.facts = facts;
        }

        /// <summary>Whose move, join or leave this is. It is empty in other rules.</summary>
        public string Account => (string)facts[0];
        /// <summary>The key of that player's peer.</summary>
        public string Player => (string)facts[1];
        /// <summary>The world's time in milliseconds.</summary>
        public long Now => (long)facts[2];
        /// <summary>The position of this move, join or leave, or else of the last one.</summary>
        public long Position => (long)facts[3];

        Dictionary<string, object> Result => (Dictionary<string, object>)facts[4];

        /// <summary>At the end of a showdown: random hex digits, or null if nobody revealed.</summary>
        public string Seed => (string)Result["seed"];
        /// <summary>At the end of a showdown: those who committed and did not reveal. Make that no better than losing.</summary>
        public IEnumerable<string> Withheld => ((List<object>)Result["withheld"]).Cast<string>();

        /// <summary>At the end of a showdown: what each account committed to, or the fallback where that is of another type.</summary>
        public Table<string, T> Revealed<T>(T fallback)
        {
            var values = new Table<string, T>();
            foreach (var it in (Dictionary<string, object>)Result["values"])
                values[it.Key] = (T)(RuleBook.Fit(typeof(T), it.Value) ?? new object[] { fallback })[0];
            return values;
        }

        /// <summary>Runs the game's method of that name after some world time.</summary>
        public void After(long ms, string rule, params object[] arguments) => SetTimer(new { after_ms = Delay(ms) }, rule, arguments);

        /// <summary>Takes sealed bids or dice from the players with some keys, or from anyone if that is null or empty, and then runs a rule.</summary>
        public void Showdown(string name, long commitMs, long revealMs, string[] players, string rule, params object[] arguments)
        {
            players = players?.ToArray() ?? new string[0];
            if (!players.All(key => key.Length == 64 && key.All(Uri.IsHexDigit))) throw new ArgumentException("a player's key is 64 hex digits");
            var showdown = new { name = Shell.WellFormed(name), reveal_ms = Delay(revealMs), players };
            SetTimer(new { after_ms = Delay(commitMs), showdown }, rule, arguments);
        }

        /// <summary>Tells the player's screen what has happened, as news of the type "told".</summary>
        public void Tell(object news) => Told.Add(new Json.Written(news));

        static long Delay(long ms) => (long)checked((ulong)ms);

        void SetTimer(object wish, string rule, object[] arguments)
        {
            object[] call = RuleBook.Call(rule, arguments);
            rules.RequireTimer(call);
            Timers.Add(new[] { wish, call });
        }
    }
}
