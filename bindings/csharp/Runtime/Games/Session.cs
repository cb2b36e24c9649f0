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

        internal bool IsRead;

        internal object this[string name]
        {
            get
            {
                IsRead = true;
                return fields.ContainsKey(name) ? fields[name] : null;
            }
        }

        /// <summary>One of move, tentative, withdrawn, settled, joined, left, told, changed, failed, logged, patched, unsaved, loaded, waiting and ready.</summary>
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
        /// <summary>Why the game waits: joining, holding, gap, desync, recovery or rules.</summary>
        public string Cause => (string)this["cause"];
        /// <summary>What has changed: each a field, or a table and a row. After "loaded" or "patched", anything may have.</summary>
        public string[][] Entries => new View(this["entries"]).As<string[][]>() ?? new string[0][];
        /// <summary>Names one of the world's news. A session that opens after it gives all that follows.</summary>
        public string Cursor => (string)this["cursor"];
    }

    /// <summary>One player's copy of the world's game. Call <see cref="Update"/> every frame, and use it from that thread alone.</summary>
    public sealed class Session : IDisposable
    {
        readonly Dictionary<long, TaskCompletionSource<Outcome>> open = new Dictionary<long, TaskCompletionSource<Outcome>>();
        bool isDisposed;
        /// <summary>The last update's news, and whether the game has read any before.</summary>
        News[] latest = new News[0];
        bool readsNews;

        /// <summary>The game on a peer. It goes on from its last snapshot, and sends what is left in its outbox.</summary>
        /// <param name="peer">A peer of a world that has a module of rules.</param>
        /// <param name="topic">The one to play in, if the game has any.</param>
        /// <param name="after">The <see cref="News.Cursor"/> of an earlier session's news. This one then gives exactly the news that followed.</param>
        public Session(Peer peer, string topic = null, string after = null)
        {
            Peer = peer;
            var answer = (List<object>)Ask(peer.handle, "open", new { topic, after });
            Account = (string)answer[0];
            Unsettled = (long)answer[1];
            peer.Disposing = KeepUnreadOutcomes;
        }

        /// <summary>Its peer.</summary>
        public Peer Peer { get; }
        /// <summary>This player's <c>ctx.account</c>.</summary>
        public string Account { get; }
        /// <summary>The last position that the state includes.</summary>
        public long Position { get; private set; }
        /// <summary>The world's time, as far as the state has got.</summary>
        public long TimeMs { get; private set; }
        /// <summary>Whether the state has caught up with the world, and moves are being sent.</summary>
        public bool IsReady { get; private set; }
        /// <summary>How many moves are in the outbox.</summary>
        public long Unsettled { get; private set; }
        /// <summary>The version of the rules in force, or 0 until the state has loaded.</summary>
        public long Version { get; private set; }
        /// <summary>The hash of the final state, which is the same at every peer at this <see cref="Position"/>.</summary>
        public string Hash => (string)Call("hash");

        /// <summary>The final state.</summary>
        public View State => new View(this, false);
        /// <summary>The same with the moves that are on their way, to draw.</summary>
        public View Predicted => new View(this, true);

        /// <summary>Predicts other players' moves too, from when they arrive.</summary>
        public void ShowTentative(bool isWanted = true) => Call(new { show_tentative = isWanted });

        /// <summary>Puts a move in the outbox. It has exactly one turn, after the player's earlier moves.</summary>
        /// <returns>The task completes in <see cref="Update"/>, so never block the frame loop on it.</returns>
        public Task<Outcome> Play(string move, params object[] arguments)
        {
            try { return Post(new { play = Move(move, arguments) }); }
            catch (MurmurationException error) when (error.Message.StartsWith("no move", StringComparison.Ordinal)) { throw new ArgumentException(error.Message); }
        }

        /// <summary>Waits until every move so far is synced, so that not even a power cut loses it.</summary>
        public void Flush() => Call("flush");

        /// <summary>Commits this player to a secret value in the open showdown of that name.</summary>
        public void Commit(string name, object value = null) => Call(new { commit = new[] { name, value } });

        /// <summary>Has the whole world play by another module of rules, given the paths of the owner's key and of that.</summary>
        /// <remarks>With <paramref name="rescue"/>, a game that is stuck gives up all events since it stuck.
        /// <paramref name="accept"/> names the harms that a refusal has listed, such as a dropped field.</remarks>
        public Task<Outcome> Activate(string ownerKey, string module, bool rescue = false, string[] accept = null) =>
            Post(new { activate = new { owner_key = ownerKey, module, rescue, accept = accept ?? new string[0] } });

        /// <summary>Brings the state up to date, and returns the news.</summary>
        /// <exception cref="MurmurationException">The session has ended.</exception>
        public List<News> Update()
        {
            Dictionary<string, object> update;
            try { update = (Dictionary<string, object>)Call("update"); }
            catch (MurmurationException error)
            {
                foreach (var move in open.Values) move.TrySetException(error);
                throw;
            }
            Position = (long)update["position"];
            TimeMs = (long)update["time_ms"];
            Version = (long)update["version"];
            IsReady = (bool)update["is_ready"];
            Unsettled = (long)update["unsettled"];
            List<News> all = ((List<object>)update["news"]).ConvertAll(it => new News(it));
            foreach (News news in all.Where(it => it.Type == "settled" && open.ContainsKey((long)it["id"])))
            {
                open[(long)news["id"]].SetResult(news.Outcome);
                open.Remove((long)news["id"]);
            }
            foreach (News news in all) news.IsRead = false;
            readsNews = readsNews || latest.Any(it => it.IsRead);
            latest = all.ToArray();
            return all;
        }

        /// <summary>Ends the session, and leaves its peer running. Unsettled moves stay in the outbox, and their tasks are cancelled.</summary>
        /// <remarks>The next session reports the outcomes that the game has not got to in the last <see cref="Update"/>, as when it has thrown.</remarks>
        public void Dispose()
        {
            KeepUnreadOutcomes();
            if (!isDisposed && !Peer.handle.IsClosed) Ask(Peer.handle, "close", null);
            isDisposed = true;
            foreach (var move in open.Values) move.TrySetCanceled();
        }

        /// <summary>Has the next session report all outcomes of the last <see cref="Update"/> again, even the one that the game has thrown at. Call it in a <c>catch</c>, before <see cref="Dispose"/>.</summary>
        public void KeepOutcomes()
        {
            foreach (News news in latest) news.IsRead = false;
            readsNews = true;
        }

        /// <summary>C# passes a lone null, or a lone array of strings or other references, in place of the array of arguments.</summary>
        internal static object[] Move(string name, object[] arguments) =>
            new object[] { name }.Concat(arguments?.GetType() == typeof(object[]) ? arguments : new object[] { arguments }).ToArray();

        /// <summary>Closing would count them all as heard. That is right only for a game that reads no news, and goes by its tasks.</summary>
        void KeepUnreadOutcomes()
        {
            News[] read = Array.FindAll(latest, it => it.IsRead);
            if (isDisposed || Peer.handle.IsClosed || !(readsNews || read.Length > 0)) return;
            try
            {
                Call("keep_outcomes");
                Call(new { heard = read.Where(it => it.Type == "settled").Select(it => it["id"]) });
            }
            catch (MurmurationException) { } // the session is gone already
        }

        internal object Call(object request)
        {
            if (isDisposed) throw new ObjectDisposedException("Session");
            return Ask(Peer.handle, "call", request);
        }

        internal static unsafe object Ask(PeerHandle handle, string verb, object request)
        {
            string answer = null;
            PeerHandle.Call call = peer =>
            {
                byte* text;
                Code code;
                fixed (byte* name = Interop.CString(verb), json = Interop.CString(Json.Write(request)))
                    code = Native.murmuration_game((void*)peer, name, json, &text);
                if (code == Code.Ok) answer = Interop.Text(text);
                return code;
            };
            Interop.Check(handle?.Use(call) ?? call(IntPtr.Zero));
            return Json.Read(answer);
        }

        Task<Outcome> Post(object request)
        {
            var outcome = new TaskCompletionSource<Outcome>(TaskCreationOptions.RunContinuationsAsynchronously);
            open[(long)Call(request)] = outcome;
            Unsettled++;
            return outcome.Task;
        }
    }
}
