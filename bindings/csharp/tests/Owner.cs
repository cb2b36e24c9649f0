// An owner closes an open world, suspends and resumes its peer, and bans a key. Run it in an empty directory.

using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;

static class Owner
{
    const string Key = "ann/world.toml.owner-key";

    static int Main()
    {
        var options = new PeerOptions { DataDir = "ann", Host = new WorldSettings { RoundMs = 20 }, Listen = "127.0.0.1:0" };
        using (var peer = new Peer(options))
            if (Succeeds(peer, () => peer.ChangeSettingsAsync(Key, "{\"certified\": true}"))) return 1;
        options.Certificate = Peer.Certify("ann/world.toml", Key, Peer.IdOf("ann"), account: "Ann");
        using (var peer = new Peer(options))
        {
            if (!Succeeds(peer, () => peer.ChangeSettingsAsync(Key, "{\"certified\": true}"))) return 2;
            if (!peer.SettingsJson.Contains("\"certified\":true")) return 3;
            if (!peer.ServeApi().StartsWith("http://127.0.0.1:")) return 6;
            if (!Succeeds(peer, () => peer.NameVotersAsync(new[] { Peer.IdOf("ann") }, Key))) return 7;
            if (!Succeeds(peer, () => peer.SuspendAsync()) || peer.Status.Cause != Cause.Resting) return 5;
            peer.Resume();
            return Succeeds(peer, () => peer.BanAsync(Peer.IdOf("bob"), Key)) ? 0 : 4;
        }
    }

    static bool Succeeds(Peer peer, Func<Task> begin)
    {
        while (peer.Status.State != State.Live) Thread.Sleep(10);
        Task call = begin();
        for (; !call.IsCompleted; Thread.Sleep(10)) peer.Poll().Count();
        return !call.IsFaulted;
    }
}
