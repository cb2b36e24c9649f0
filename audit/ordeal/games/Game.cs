// A game that does what its input says and prints what it is told. ../packages.py has the words.

using System;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Murmuration;

static class Game
{
    static Peer peer;

    static void Say(params object[] words) => Console.WriteLine(string.Join(" ", words));

    static async void Call(string[] words)
    {
        string number = words[1], key = words[2] == "-" ? null : words[2];
        try
        {
            if (words[0] == "publish")
            {
                var payload = Enumerable.Range(0, words[3].Length / 2).Select(at => Convert.ToByte(words[3].Substring(2 * at, 2), 16));
                ulong position = await peer.PublishAsync(payload.ToArray(), key);
                Say(number, "delivered", position);
                return;
            }
            Item fate = await peer.LookUpAsync(key);
            if (fate.Kind == Kind.Accepted) Say(number, "delivered", fate.Position);
            else Say(number, fate.Kind.ToString().ToLowerInvariant());
        }
        catch (RefusedException) { Say(number, "refused"); }
        catch (UnknownException doubt) { Say(number, "unknown", doubt.Key); }
    }

    static void Main(string[] words)
    {
        peer = new Peer(new PeerOptions
        {
            WorldFile = words[0], DataDir = words[1], Listen = words[2], Join = words[3].Split(' '), NoPortMapping = true,
            After = ulong.Parse(words[4]), History = ulong.Parse(words[5]), Checksum = uint.Parse(words[6]),
        });
        peer.AllowGaps();
        Task input = Task.Run(() =>
        {
            for (string line; (line = Console.ReadLine() ?? "leave") != "leave";) Call(line.Split(' '));
            return peer.LeaveAsync();
        });
        try
        {
            for (; !input.IsCompleted; Thread.Sleep(16))
                foreach (Item it in peer.Poll().Where(it => it.Kind == Kind.Event || it.Kind == Kind.Joined || it.Kind == Kind.Left))
                {
                    string payload = BitConverter.ToString(it.Data).Replace("-", "");
                    Say(it.Kind.ToString().ToLowerInvariant(), it.Position, it.History, it.Checksum, it.TimeMs, it.Broadcaster, payload);
                }
        }
        catch (GivenUpException end) { Say("given_up", end.Stands); }
        input.Wait();
        peer.Dispose();
    }
}
