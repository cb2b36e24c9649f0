// The C# publisher of `run.py`. It repeats whatever is refused, or unknown.

using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;

static class Publisher
{
    static readonly Queue<KeyValuePair<int, Task>> calls = new Queue<KeyValuePair<int, Task>>();
    static Peer peer;
    static ulong position;
    static int refused, unknown;

    static void Start(string contact)
    {
        peer = new Peer(new PeerOptions { WorldFile = "world", DataDir = "data", Listen = "127.0.0.1:0", Join = new[] { contact }, After = position });
        while (peer.Status.State != State.Live) Thread.Sleep(100);
    }

    static void Publish(int number, string key = null) =>
        calls.Enqueue(new KeyValuePair<int, Task>(number, peer.PublishAsync(number.ToString().PadLeft(100, '0'), key)));

    static void Frame(int pauseMs)
    {
        Thread.Sleep(pauseMs);
        foreach (Item item in peer.Poll())
            if (item.Kind == Kind.Event) position = item.Position;
        for (int left = calls.Count; left > 0 && calls.Peek().Value.IsCompleted; left--)
        {
            var call = calls.Dequeue();
            try { call.Value.GetAwaiter().GetResult(); }
            catch (RefusedException) { refused++; Publish(call.Key); }
            catch (UnknownException doubt) { unknown++; Publish(call.Key, doubt.Key); }
        }
    }

    static void Main(string[] args)
    {
        int rate = int.Parse(args[1]), seconds = int.Parse(args[2]), sent = 0;
        Start(args[0]);
        Thread.Sleep(10000);
        Console.WriteLine("started");
        var clock = Stopwatch.StartNew();
        while (sent < rate * seconds)
        {
            Frame(10);
            while (sent < rate * Math.Min(clock.Elapsed.TotalSeconds, seconds)) Publish(sent++);
        }
        string steady = $"\"open_at_crash\": {calls.Count}, \"refused_before\": {refused}";
        Console.WriteLine("crash");
        peer.Dispose();
        Start(args[0]);
        while (calls.Count > 0) Frame(100);
        Console.WriteLine($"{{\"sent\": {sent}, \"refused\": {refused}, \"unknown\": {unknown}, {steady}}}");
    }
}
