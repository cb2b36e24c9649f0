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
            Then(new { play = new object[] { player, Session.Move(move, arguments) } });

        /// <summary>A player joins.</summary>
        public GameScript Join(string player) => Then(new { join = player });

        /// <summary>A player leaves.</summary>
        public GameScript Leave(string player) => Then(new { leave = player });

        /// <summary>A player commits to a value in an open showdown, and will reveal it.</summary>
        public GameScript Commit(string player, string showdown, object value = null) => Then(new { commit = new[] { player, showdown, value } });

        /// <summary>World time passes.</summary>
        public GameScript Wait(long ms) => Then(new { wait = ms });

        /// <summary>The owner patches the world with the module at this path.</summary>
        public GameScript Activate(string module) => Then(new { activate = module });

        /// <summary>Plays the script on the module at this path, just as every peer would.</summary>
        public Checked CheckDeterminism(string module, string topic = null)
        {
            var answer = (Dictionary<string, object>)Session.Ask(null, "script", new { module, topic, steps });
            return new Checked
            {
                State = new View(answer["state"]),
                Outcomes = ((List<object>)answer["outcomes"]).ConvertAll(it => new Outcome(it)),
                News = ((List<object>)answer["news"]).ConvertAll(it => new News(it)),
                Digest = (string)answer["digest"],
            };
        }

        GameScript Then(object step)
        {
            steps.Add(step);
            return this;
        }
    }

    /// <summary>How a script has ended.</summary>
    public sealed class Checked
    {
        /// <summary>The last state.</summary>
        public View State;
        /// <summary>All that happened on the way.</summary>
        public List<News> News;
        /// <summary>What became of each move.</summary>
        public List<Outcome> Outcomes;
        /// <summary>A hash of every state on the way. Pin it, to notice when the rules change.</summary>
        public string Digest;
    }
}
