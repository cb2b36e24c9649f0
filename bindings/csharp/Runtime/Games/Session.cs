using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Murmuration.Games
{
    /// <summary>What became of a move.</summary>
    public sealed class Outcome
    {
        /// <summary>Whether the rules took it. It is null if that is no longer known, as after restoring a backup of the folder.</summary>
        public readonly bool? Ok;
        /// <summary>Why not.</summary>
        public readonly string Reason;

        internal Outcome(object read)
        {
            Ok = (bool?)((Dictionary<string, object>)read)["ok"];
            Reason = (string)((Dictionary<string, object>)read)["reason"];
        }
    }

    /// <summary>One thing that has happened. <c>docs/game-layer.md</c> says which fields each type has.</summary>
    public sealed class News
    {
        readonly Dictionary<string, object> fields;

        internal News(object read) { fields = (Dictionary<string, object>)read; }

        internal object this[string name] => fields.ContainsKey(name) ? fields[name] : null;

        /// <summary>One of move, tentative, withdrawn, settled, joined, left, told, patched, unsaved, loaded, waiting and ready.</summary>
        public string Type => (string)this["type"];
        /// <summary>The move, what a rule told, the new version, or why the game waits: strings, longs, lists and dictionaries.</summary>
        public object Value => this["value"];
        /// <summary>Whether the rules took the move.</summary>
        public Outcome Outcome => this["outcome"] == null ? null : new Outcome(this["outcome"]);
        /// <summary>The event of a move, which is the same when it is tentative, final or withdrawn.</summary>
        public string Event => (string)this["event"];
        /// <summary>Who moved, joined or left.</summary>
        public string Account => (string)this["account"];
        /// <summary>The position of the move, or of the state that was loaded.</summary>
        public long? Position => (long?)this["position"];
        /// <summary>Why the game waits: joining, holding, gap, desync or recovery.</summary>
        public string Cause => (string)this["cause"];
    }

    /// <summary>One player's copy of a game. Call <see cref="Update"/> every frame, and use it from that thread alone.</summary>
    public sealed class Session<T> : IDisposable where T : Game
    {
        readonly Shell shell = new Shell(typeof(T));
        readonly Dictionary<long, TaskCompletionSource<Outcome>> open = new Dictionary<long, TaskCompletionSource<Outcome>>();
        List<News> unreturned;
        bool isDisposed;

        /// <summary>The game on a peer. It goes on from its last snapshot, and sends what is left in its outbox.</summary>
        public Session(Peer peer)
        {
            Peer = peer;
            var answer = (List<object>)Ask("open", shell.Versions);
            Account = (string)answer[0];
            Unsettled = (long)answer[1];
        }

        /// <summary>Raised by <see cref="Update"/> when a rule has thrown anything but <see cref="IllegalException"/>. The rule was undone.</summary>
        public event Action<Exception> RuleFailed;

        /// <summary>Its peer.</summary>
        public Peer Peer { get; }
        /// <summary>This player's <see cref="Context.Account"/>.</summary>
        public string Account { get; }
        /// <summary>The last position that the state includes.</summary>
        public long Position { get; private set; }
        /// <summary>The world's time, as far as the state has got.</summary>
        public long TimeMs { get; private set; }
        /// <summary>Whether the state has caught up with the world, and moves are being sent.</summary>
        public bool IsReady { get; private set; }
        /// <summary>How many moves are in the outbox.</summary>
        public long Unsettled { get; private set; }

        /// <summary>The final state, or null while the world plays by an older version. Ask each time, since a snapshot replaces the object.</summary>
        public T State => StateOfAnyVersion as T;
        /// <summary>The same with the moves that are on their way, to draw.</summary>
        public T Predicted => PredictedOfAnyVersion as T;
        /// <summary>The final state, in the class of the world's present version.</summary>
        public Game StateOfAnyVersion => shell.States[0];
        /// <summary>The predicted state, in the class of the world's present version.</summary>
        public Game PredictedOfAnyVersion => shell.States[(bool)Ask("call", "predict") ? 1 : 0];

        /// <summary>Predicts other players' moves too, from when they arrive.</summary>
        public void ShowTentative(bool isWanted = true) => Ask("call", new { show_tentative = isWanted });

        /// <summary>Puts a move in the outbox. It has exactly one turn, after the player's earlier moves.</summary>
        /// <returns>The task completes in <see cref="Update"/>, so never block the frame loop on it.</returns>
        public Task<Outcome> Play(string move, params object[] arguments)
        {
            object[] play = RuleBook.Call(move, arguments);
            string json = Json.Write(play);
            if (shell.Books.Values.All(it => it.Bind(Json.Read(json), true) == null)) throw new ArgumentException($"no [Move] of this game fits {json}");
            return Post(new { play });
        }

        /// <summary>Commits this player to a secret value in the open showdown of that name.</summary>
        /// <exception cref="ArgumentException">A string in the value is null. As in a move, no rule is given that.</exception>
        public void Commit(string name, object value = null)
        {
            var written = new Json.Written(value);
            string unset = Json.NullText(value);
            if (unset != null) throw new ArgumentException($"value{unset} is null, and a player's strings may not be; use an empty one");
            Ask("call", new { commit = new object[] { name, written } });
        }

        /// <summary>Has the whole world play by this game's newest rules, given the path of the owner's key.</summary>
        public Task<Outcome> Activate(string ownerKey) => Post(new { activate = ownerKey });

        /// <summary>Applies what has come, for a few milliseconds at most, and returns the news.</summary>
        /// <exception cref="MurmurationException">The session has ended. <see cref="ErrorCode.OtherRules"/> means that the game needs an update.</exception>
        /// <exception cref="InvalidOperationException">The program has changed a field of the state. That is undone, and the session goes on.</exception>
        public List<News> Update()
        {
            // The news outlasts whatever is thrown here, for the next call.
            List<News> all = unreturned = unreturned ?? Advance();
            string meddled = shell.Meddled;
            shell.Meddled = null;
            if (meddled != null) throw new InvalidOperationException($"only a rule may change the state, so {meddled} has its value back; make a move instead");
            while (shell.Mistakes.Count > 0)
            {
                Exception mistake = shell.Mistakes.Dequeue();
                RuleFailed?.Invoke(mistake);
            }
            unreturned = null;
            return all;
        }

        List<News> Advance()
        {
            Dictionary<string, object> update;
            try { update = (Dictionary<string, object>)Ask("call", "update"); }
            catch (MurmurationException error)
            {
                foreach (var move in open.Values) move.TrySetException(error);
                throw;
            }
            Position = (long)update["position"];
            TimeMs = (long)update["time_ms"];
            IsReady = (bool)update["is_ready"];
            Unsettled = (long)update["unsettled"];
            List<News> all = ((List<object>)update["news"]).ConvertAll(it => new News(it));
            foreach (News news in all.Where(it => it.Type == "settled" && open.ContainsKey((long)it["id"])))
            {
                open[(long)news["id"]].SetResult(news.Outcome);
                open.Remove((long)news["id"]);
            }
            return all;
        }

        /// <summary>Ends the session, and leaves its peer running. Unsettled moves stay in the outbox, and their tasks are cancelled.</summary>
        public void Dispose()
        {
            if (!isDisposed && !Peer.handle.IsClosed)
            {
                if (unreturned != null) Ask("call", "keep_outcomes");
                Ask("close", null);
            }
            isDisposed = true;
            foreach (var move in open.Values) move.TrySetCanceled();
        }

        object Ask(string verb, object request)
        {
            if (isDisposed) throw new ObjectDisposedException("Session");
            return shell.Ask(Peer.handle, verb, request);
        }

        Task<Outcome> Post(object request)
        {
            var outcome = new TaskCompletionSource<Outcome>(TaskCreationOptions.RunContinuationsAsynchronously);
            open[(long)Ask("call", request)] = outcome;
            Unsettled++;
            return outcome.Task;
        }
    }
}
