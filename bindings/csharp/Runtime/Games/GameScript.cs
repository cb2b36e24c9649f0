using System;
using System.Collections.Generic;
using System.Security.Cryptography;
using System.Text;

namespace Murmuration.Games
{
    /// <summary>What happens in a made-up world, for a game's own tests. Each method adds a step, and returns the script.</summary>
    public sealed class GameScript
    {
        readonly List<object> steps = new List<object>();

        /// <summary>A made-up player's key and account.</summary>
        public static string Player(string name)
        {
            using (var hash = SHA256.Create())
                return BitConverter.ToString(hash.ComputeHash(Encoding.UTF8.GetBytes(name))).Replace("-", "").ToLowerInvariant();
        }

        /// <summary>A player makes a move.</summary>
        public GameScript Play(string player, string move, params object[] arguments) =>
            Then(new { play = new object[] { player, RuleBook.Call(move, arguments) } });

        /// <summary>A player joins.</summary>
        public GameScript Join(string player) => Then(new { join = player });

        /// <summary>A player leaves.</summary>
        public GameScript Leave(string player) => Then(new { leave = player });

        /// <summary>A player commits to a value in an open showdown, and will reveal it.</summary>
        public GameScript Commit(string player, string showdown, object value = null) => Then(new { commit = new[] { player, showdown, value } });

        /// <summary>World time passes.</summary>
        public GameScript Wait(long ms) => Then(new { wait = ms });

        /// <summary>The owner activates the next version.</summary>
        public GameScript Activate() => Then("activate");

        /// <summary>Plays the script in the ways in which peers differ.</summary>
        /// <exception cref="MurmurationException">The states differed. Its code is <see cref="ErrorCode.Desync"/>.</exception>
        public Checked<T> CheckDeterminism<T>() where T : Game
        {
            var shell = new Shell(typeof(T));
            var answer = (Dictionary<string, object>)shell.Ask(null, "check", new object[] { shell.Versions, steps });
            var outcomes = ((List<object>)answer["outcomes"]).ConvertAll(it => new Outcome(it));
            return new Checked<T> { State = shell.States[0] as T, Outcomes = outcomes, Digest = (string)answer["digest"] };
        }

        GameScript Then(object step)
        {
            steps.Add(step);
            return this;
        }
    }

    /// <summary>How a script has ended.</summary>
    public sealed class Checked<T>
    {
        /// <summary>The last state, or null if that is of an older version.</summary>
        public T State;
        /// <summary>What became of each move.</summary>
        public List<Outcome> Outcomes;
        /// <summary>A hash of every state on the way. Pin it, to notice when a version's rules change.</summary>
        public string Digest;
    }
}
