using System;

namespace Murmuration.Games
{
    /// <summary>Tells a program that has rules in C# how to upgrade.</summary>
    [Obsolete("A game's rules are now written in JavaScript or Rust; see \"Rewriting Python and C# rules\" in CHANGELOG.md", true)]
    public abstract class Game { }
}
