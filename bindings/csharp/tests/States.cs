// A running state is what its snapshot would load, whatever its class is like. The games are compiled as it runs.

using System;
using System.CodeDom.Compiler;
using System.Collections;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.Linq;
using System.Reflection;
using System.Threading;
using System.Threading.Tasks;
using Microsoft.CSharp;
using Murmuration;
using Murmuration.Games;

class Trading : Game
{
    int nextId;
    public readonly Table<string, TimeSpan?> Offers = new Table<string, TimeSpan?>();

    [Move] public void Offer(Context ctx, string name) => Offers[name + nextId++] = null;
}

class Market : Trading
{
    int nextId;
    public long Shown { get; set; }
    public int NextId => nextId;

    [Move] public void Fail(Context ctx) { throw new InvalidOperationException("planted"); }

    [Move] public void Fill(Context ctx, int calls) => nextId = Depth(calls);

    int Depth(int calls) => calls > 0 ? Depth(calls - 1) + 1 : 0;

    [Move]
    public void TellALoop(Context ctx)
    {
        var loop = new ArrayList();
        loop.Add(loop);
        ctx.Tell(loop);
    }
}

interface IRange<T>
{
    T Low { get; set; }
    T High { get; set; }
}

struct Limits : IRange<int>
{
    int IRange<int>.Low { get; set; }
    int IRange<int>.High { get; set; }
}

class Limited : Game
{
    public Limits Limits;

    [Move] public void Set(Context ctx, Limits limits) => ctx.After(1, nameof(Keep), limits);

    void Keep(Context ctx, Limits limits) => Limits = limits;
}

static class States
{
    const BindingFlags Hidden = BindingFlags.NonPublic | BindingFlags.Instance | BindingFlags.Static;
    static readonly string Ann = GameScript.Player("ann");
    static readonly Assembly Package = typeof(Game).Assembly;

    static void Main(string[] arguments)
    {
        if (arguments.Length > 0) Environment.Exit(IsADeepRuleTaken(int.Parse(arguments[0])) ? 0 : 1);
        GeneratedGamesEndAlikeInEveryCopy();
        WhatCannotBeStoredIsRefusedWhereTheGameIsDefined();
        ARuleThatWouldNotRunToItsEndIsRefused();
        ASnapshotThatRelease427adc4fWroteLoadsAndHasTheSameBytes();
        AStructsFieldsOfOneNameStayApart();
        Check(new GameScript().Play(Ann, "TellALoop").CheckDeterminism<Market>().Outcomes[0].Ok == false, "a value that contains itself is refused");
        NeitherTheScreenNorAHandlerHarmsASession();
        known_issue_ARuleNestsAsDeeplyOnOneThreadAsOnAnother();
        Console.WriteLine("States work in C#.");
    }

    static Type[] Compile(string source)
    {
        var options = new CompilerParameters(new[] { Package.Location, "System.Core.dll" }, $"{Guid.NewGuid()}.dll") { CompilerOptions = "-unsafe" };
        CompilerResults results = new CSharpCodeProvider().CompileAssemblyFromSource(options, "using System.Collections; using System.Linq; using Murmuration.Games;" + source);
        Check(!results.Errors.HasErrors, string.Join("\n", results.Errors.Cast<CompilerError>()));
        return results.CompiledAssembly.GetTypes().Where(it => it.Name == "Newest").ToArray();
    }

    /// <summary>Each rule sums up all that it can read, so a field that a snapshot has changed shows in the next.</summary>
    static string Generate(int seed)
    {
        var dice = new Random(seed);
        Func<string, string> pick = choices => choices.Split('|')[dice.Next(choices.Split('|').Length)];
        Func<string> enumerable = () => pick("|IEnumerable");
        Func<string, string> members = bases => bases.Contains("IEnumerable") ? "IEnumerator IEnumerable.GetEnumerator() { yield return 1; }" : "";
        const string Kinds = "int~n|long~long.MinValue + n * n|byte?~n > 0 ? (byte?)n : null|bool~n > 0|Hue~(Hue)n|string~n > 1 ? null : s.ToUpper() + n"
            + "|string~s.Substring(0, 1)|string~new[] { s, \"z\", \"B\" }.OrderBy(it => it).First()|Pair<int>~new Pair<int>(n, s)"
            + "|Pair<Pair<Hue?>>?~new Pair<Pair<Hue?>>(new Pair<Hue?>((Hue)n, null), s)";
        string faces = enumerable(), source = $@"namespace Seed{seed} {{ enum Hue : {pick("sbyte|uint|long")} {{ Red }}
            struct Pair<T> {(faces == "" ? "" : ":")} {faces} {{ {pick("readonly T a;|T a;|public T a { get; }")} {pick("string b;|string b { get; set; }")} {members(faces)}
                public Pair(T one, string other) : this() {{ a = one; b = other; }} public override string ToString() => a + b; }}";
        string[] classes = { "Game", "Base", "First", "Newest" };
        for (int level = 1; level < classes.Length; level++)
        {
            string bases = (classes[level - 1] + "," + enumerable()).TrimEnd(','), body = members(bases), changes = "", reads = "\"\"";
            foreach (string name in new[] { "id", "count", pick("x|y") })
            {
                string[] kind = pick(Kinds).Split('~'), key = pick(Kinds).Split('~');
                bool isTable = dice.Next(3) == 0;
                string table = $"Table<{key[0]}, {kind[0]}>";
                body += isTable ? $"readonly {table} {name} = new {table}();" : $"{kind[0]} {name} {pick(";|{ get; set; }")}";
                string change = isTable ? $"if (n == 2) {name}.Remove({key[1]}); else {name}[{key[1]}]" : name;
                changes += $"if (which % {dice.Next(2, 6)} == 0) {{ {change} = {kind[1]}; }}";
                reads += isTable ? $" + string.Concat({name})" : $" + {name}";
            }
            source += $@"{(level == 3 ? "[RulesVersion(2, Previous = typeof(First))]" : "")} class {classes[level]} : {bases} {{ {body}
                {(level == 1 ? "protected int Sum;" : level == 3 ? "public override void Migrate(Context ctx, Game old) => Act(ctx, 0, 1, \"i\");" : "")}
                [Move] public {(level == 1 ? "virtual" : "override")} void Act(Context ctx, int which, int n, string s) {{
                    {changes} foreach (char it in {reads}) Sum = Sum * 31 + it;
                    {(level > 1 ? "base.Act(ctx, which, n, s);" : "if (n == 3) throw new IllegalException(s); if (which > 30) ctx.After(2, \"Act\", which - 30, n, s);")} }} }}";
        }
        return source + "}";
    }

    // The check compares a running copy with a predicted one, and with one that loads a snapshot before each step.
    static string Digest(GameScript script, Type game)
    {
        object end = typeof(GameScript).GetMethod("CheckDeterminism").MakeGenericMethod(game).Invoke(script, null);
        return (string)end.GetType().GetField("Digest").GetValue(end);
    }

    static string Deeper(int frames, Func<string> work) => frames > 0 ? Deeper(frames - 1, work) + "" : work();

    static void GeneratedGamesEndAlikeInEveryCopy()
    {
        var dice = new Random(1);
        var script = new GameScript();
        string[] texts = { "i", "ä", "😀", "\0\"", "" };
        for (int turn = 0; turn < 40; turn++)
            (turn == 20 ? script.Activate() : script).Play(Ann, "Act", dice.Next(60), dice.Next(-2, 4), texts[dice.Next(texts.Length)]).Wait(1);
        Func<Type, string, int, Task<string>> play = (game, culture, frames) => Task.Factory.StartNew(() =>
        {
            CultureInfo.CurrentCulture = new CultureInfo(culture);
            return Deeper(frames, () => Digest(script, game));
        }, TaskCreationOptions.LongRunning);
        Type[] games = Compile(string.Concat(Enumerable.Range(0, 16).Select(Generate)));
        var runs = games.ToDictionary(game => game, game => Task.WhenAll(play(game, "tr-TR", 0), play(game, "sv-SE", 1000)));
        foreach (var run in runs) Check(run.Value.Result.Distinct().Count() == 1, $"{run.Key} ends alike in two cultures");
    }

    static void WhatCannotBeStoredIsRefusedWhereTheGameIsDefined()
    {
        Type[] games = Compile(@"namespace A { unsafe struct Bag { public fixed int Goods[4]; } class Newest : Game { public Bag? Bag; } }
            namespace B { class Newest : Game { static Table<int, int> all = new Table<int, int>(); public readonly Table<int, int> Mine = all; } }");
        Fails(() => Digest(new GameScript(), games.Single(it => it.Namespace == "A")), "Bag.Goods cannot be a fixed buffer");
        Fails(() => Digest(new GameScript(), games.Single(it => it.Namespace == "B")), "a new Table for Mine");
    }

    static void ARuleThatWouldNotRunToItsEndIsRefused()
    {
        var rules = new Dictionary<string, string>
        {
            ["Buy"] = "[Move] async Task Buy(Context ctx) { await Task.Yield(); }",
            ["Sell"] = "[Move] async void Sell(Context ctx) { await Task.Yield(); }",
            ["Swap"] = "[Move] Task Swap(Context ctx) => Later(); async Task Later() { await Task.Yield(); }",
            ["Walk"] = "[Move] IEnumerator Walk(Context ctx) { yield break; }",
            ["Joined"] = "public override async void Joined(Context ctx) { await Task.Yield(); }",
            ["Migrate"] = "public override async void Migrate(Context ctx, Game old) { await Task.Yield(); }",
            ["Ring"] = "async void Ring(Context ctx) { await Task.Yield(); }",
            ["Fade"] = "public override void Start(Context ctx) => ctx.After(1, nameof(Fade)); IEnumerable Fade(Context ctx) { yield break; }",
            ["Sound"] = "[Move] IEnumerable Sum(Context ctx) => Near(ctx).Cast<int>().ToList(); IEnumerable Near(Context ctx) { yield return 1; }",
        };
        Type[] games = Compile("using System.Threading.Tasks;" + string.Concat(rules.Select(it => $"namespace {it.Key} {{ class Newest : Game {{ {it.Value} }} }}")));
        foreach (Type game in games)
            if (game.Namespace == "Sound") Digest(new GameScript().Play(Ann, "Sum"), game);
            else Fails(() => Digest(new GameScript(), game), $"{game.Namespace} must run to its end");
    }

    static Func<string, object> ShellOf(Type game)
    {
        Type shellType = Package.GetType("Murmuration.Games.Shell");
        object shell = shellType.GetConstructors(Hidden).Single(it => !it.IsStatic).Invoke(new object[] { game });
        MethodInfo read = Package.GetType("Murmuration.Games.Json").GetMethod("Read", Hidden, null, new[] { typeof(string) }, null);
        return order => shellType.GetMethod("Obey", Hidden).Invoke(shell, new[] { read.Invoke(null, new object[] { order }) });
    }

    static void AStructsFieldsOfOneNameStayApart()
    {
        IRange<int> range = new Limits();
        range.Low = 1;
        range.High = 9;
        range = new GameScript().Play(Ann, "Set", range).Wait(5).CheckDeterminism<Limited>().State.Limits;
        Check(range.Low == 1 && range.High == 9, "a move, a timer and a snapshot keep both fields");

        const string Of427adc4f = @"{""Limits"":{""IRange<int"":9,""IRange<int"":1}}";
        Func<string, object> obey = ShellOf(typeof(Limited));
        obey($@"[""load"", 0, 1, {Of427adc4f}]");
        Check(obey(@"[""save""]").Equals(Of427adc4f), "the snapshot loads whole, and keeps its bytes");
    }

    static void ASnapshotThatRelease427adc4fWroteLoadsAndHasTheSameBytes()
    {
        const string Pinned = @"{""Shown"":0,""Offers"":[""\u00e90"",null],""nextId"":0,""nextId"":1}";
        Func<string, object> obey = ShellOf(typeof(Market));
        obey(@"[""run"", 0, ""move"", [""Offer"", ""é""], []]");
        Check(obey(@"[""save""]").Equals(Pinned), "a snapshot has the pinned bytes");
        obey($@"[""load"", 0, 1, {Pinned}]");
        Check(obey(@"[""save""]").Equals(Pinned), "fields of one name load apart");
    }

    static void NeitherTheScreenNorAHandlerHarmsASession()
    {
        using (var peer = new Peer(new PeerOptions { DataDir = "ann", Listen = "127.0.0.1:0", Host = new WorldSettings { RoundMs = 20 } }))
        {
            var game = new Session<Market>(peer);
            while (!game.IsReady) Frame(game);
            game.State.Shown = 7;
            Fails(() => game.Update(), "only a rule");
            Check(game.State.Shown == 0, "a change outside a rule is undone");
            game.RuleFailed += error => { throw error; };
            game.Play("Fail");
            Fails(() => { while (game.Unsettled > 0) Frame(game); }, "planted");
            Check(game.Update().Any(it => it.Type == "settled"), "the news outlasts a handler that throws");
        }
    }

    static void Frame(Session<Market> game)
    {
        Thread.Sleep(2);
        game.Update();
    }

    static bool IsADeepRuleTaken(int stackMiB)
    {
        bool isTaken = false;
        var script = new GameScript().Play(Ann, "Fill", 200000);
        var thread = new Thread(() => isTaken = script.CheckDeterminism<Market>().State.NextId > 0, stackMiB << 20);
        thread.Start();
        thread.Join();
        return isTaken;
    }

    // Each try is a process, since running out of stack may end it.
    static void known_issue_ARuleNestsAsDeeplyOnOneThreadAsOnAnother()
    {
        Func<int, bool> isTaken = stackMiB =>
        {
            Process program = Process.Start("sh", $"-c \"exec mono '{typeof(States).Assembly.Location}' {stackMiB} >/dev/null 2>&1\"");
            program.WaitForExit();
            return program.ExitCode == 0;
        };
        Fails(() => Check(isTaken(64) == isTaken(1), "one outcome"), "one outcome");
    }

    static void Fails(Action action, string words)
    {
        try { action(); }
        catch (Exception error) when (error.GetBaseException().Message.Contains(words)) { return; }
        Check(false, $"it fails with \"{words}\"");
    }

    static void Check(bool holds, string what)
    {
        if (!holds) throw new Exception("Broken: " + what);
    }
}
