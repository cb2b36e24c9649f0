// Times a session: `Load.exe PLOTS final|predicted`. `crates/game/examples/load.rs` describes the load.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Threading;
using Murmuration;
using Murmuration.Games;

struct Plot
{
    public string Owner;
    public int Price;
}

class Land : Game
{
    static int plots;
    readonly Table<int, Plot> land = new Table<int, Plot>();

    public override void Start(Context ctx)
    {
        for (int plot = 0; plot < plots; plot++) land[plot] = new Plot { Owner = "nobody" };
    }

    [Move]
    public void Buy(Context ctx, int plot, bool isBad)
    {
        land[plot] = new Plot { Owner = ctx.Account.Substring(0, 8), Price = land[plot].Price + 1 };
        if (isBad) throw new IllegalException("no");
    }

    static void Main(string[] arguments)
    {
        plots = int.Parse(arguments[0]);
        string folder = Path.Combine(Path.GetTempPath(), Path.GetRandomFileName());
        var game = new Session<Land>(new Peer(new PeerOptions { DataDir = folder, Host = new WorldSettings(), Listen = "127.0.0.1:0" }));
        Func<Land> draw = () => arguments[1] == "predicted" ? game.Predicted : game.State;
        while (!game.IsReady) game.Update();
        draw();
        var clock = Stopwatch.StartNew();
        var frames = new List<double>();
        for (int made = 0; made < 20000 || game.Unsettled > 0;)
        {
            double frame = clock.Elapsed.TotalMilliseconds;
            for (; made < Math.Min(frame * 2, 20000); made++) game.Play(nameof(Buy), made * 7919 % plots, made % 10 == 0);
            game.Update();
            draw();
            frames.Add(clock.Elapsed.TotalMilliseconds - frame);
            Thread.Sleep((int)Math.Max(0, 16 - frames.Last()));
        }
        if (game.State.land.Values.Sum(it => it.Price) != 18000) throw new Exception("the state is wrong");
        frames.Sort();
        Console.WriteLine($"{frames.Sum() / 20:0} us a move, frames p99 {frames[frames.Count * 99 / 100]:0} ms, max {frames.Last():0} ms, {clock.Elapsed.TotalSeconds:0.0} s");
        game.Peer.Dispose();
        Directory.Delete(folder, true);
    }
}
