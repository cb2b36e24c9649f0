// Times a session: `Load.exe PLOTS final|predicted|patch MODULE`. `bench/games.sh` runs it.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Threading;
using Murmuration;
using Murmuration.Games;

static class Load
{
    static void Main(string[] arguments)
    {
        int plots = int.Parse(arguments[0]);
        string folder = Path.Combine(Path.GetTempPath(), Path.GetRandomFileName());
        var game = new Session(new Peer(new PeerOptions { DataDir = folder, Host = new WorldSettings { Game = arguments[2] }, Listen = "127.0.0.1:0" }));
        Func<string> draw = () => (arguments[1] == "predicted" ? game.Predicted : game.State)["plots"][0]["owner"].As<string>();
        for (; !game.IsReady; Thread.Sleep(5)) game.Update();
        System.Threading.Tasks.Task<Outcome> patch = null;
        var clock = Stopwatch.StartNew();
        var frames = new List<double>();
        for (int made = 0; made < 20000 || game.Unsettled > 0;)
        {
            double frame = clock.Elapsed.TotalMilliseconds;
            for (; made < Math.Min(frame * 2, 20000); made++) game.Play("buy", made * 7919 % plots, made % 10 == 0);
            if (made > 10000 && arguments[1] == "patch") patch = patch ?? game.Activate(Path.Combine(folder, "world.toml.owner-key"), arguments[2]);
            game.Update();
            draw();
            frames.Add(clock.Elapsed.TotalMilliseconds - frame);
            Thread.Sleep((int)Math.Max(0, 16 - frames.Last()));
        }
        if (game.State["plots"].Rows().Sum(it => it.Value["price"].As<int>()) != 18000) throw new Exception("the state is wrong");
        if (patch != null && !(patch.IsCompleted && patch.Result.Ok == true)) throw new Exception("it was not patched");
        frames.Sort();
        Console.WriteLine($"{frames.Sum() / 20:0} us a move, frames p99 {frames[frames.Count * 99 / 100]:0} ms, max {frames.Last():0} ms, {clock.Elapsed.TotalSeconds:0.0} s");
        game.Peer.Dispose();
        Directory.Delete(folder, true);
    }
}
