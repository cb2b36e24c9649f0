using System;
using System.Collections;
using System.Collections.Generic;
using System.Reflection;

namespace Murmuration.Games
{
    internal interface ITable
    {
        /// <summary>Each key, followed by its value.</summary>
        IEnumerable Cells { get; }

        /// <summary>Replaces the rows. From then on only a rule may change them.</summary>
        void Load(List<object> cells);
    }

    /// <summary>A collection in a game's state: a sorted dictionary whose changes can be undone.</summary>
    /// <remarks>Keep it in a readonly field of the game. Keys and values are bools, strings, integers, enums, or structs of those.</remarks>
    public sealed class Table<TKey, TValue> : IReadOnlyDictionary<TKey, TValue>, ITable
    {
        readonly SortedDictionary<TKey, TValue> rows = new SortedDictionary<TKey, TValue>(
            typeof(TKey).IsPrimitive ? Comparer<TKey>.Default : Comparer<TKey>.Create((one, other) => Games.Values.Compare(one, other)));
        bool isStored;

        /// <summary>The value of a key.</summary>
        public TValue this[TKey key]
        {
            get { return rows[key]; }
            set
            {
                Note(key);
                rows[key] = value;
            }
        }

        /// <summary>Removes a key, and says whether it was there.</summary>
        public bool Remove(TKey key)
        {
            Note(key);
            return rows.Remove(key);
        }

        /// <summary>The value of a key, or else the fallback.</summary>
        public TValue Get(TKey key, TValue fallback = default(TValue))
        {
            TValue value;
            return rows.TryGetValue(key, out value) ? value : fallback;
        }

        /// <inheritdoc/>
        public int Count => rows.Count;
        /// <inheritdoc/>
        public IEnumerable<TKey> Keys => rows.Keys;
        /// <inheritdoc/>
        public IEnumerable<TValue> Values => rows.Values;
        /// <inheritdoc/>
        public bool ContainsKey(TKey key) => rows.ContainsKey(key);
        /// <inheritdoc/>
        public bool TryGetValue(TKey key, out TValue value) => rows.TryGetValue(key, out value);
        /// <inheritdoc/>
        public IEnumerator<KeyValuePair<TKey, TValue>> GetEnumerator() => rows.GetEnumerator();
        IEnumerator IEnumerable.GetEnumerator() => rows.GetEnumerator();

        IEnumerable ITable.Cells
        {
            get
            {
                foreach (var row in rows)
                {
                    yield return row.Key;
                    yield return row.Value;
                }
            }
        }

        void ITable.Load(List<object> cells)
        {
            rows.Clear();
            for (int at = 0; at < cells.Count; at += 2)
                rows[(TKey)Json.As(typeof(TKey), cells[at])] = (TValue)Json.As(typeof(TValue), cells[at + 1]);
            isStored = true;
        }

        void Note(TKey key)
        {
            if (!isStored) return;
            if (Shell.Changes == null) throw new InvalidOperationException("only a rule may change the state; make a move instead");
            TValue old;
            if (rows.TryGetValue(key, out old)) Shell.Changes.Add(() => rows[key] = old);
            else Shell.Changes.Add(() => rows.Remove(key));
        }
    }

    internal static class Values
    {
        /// <summary>The usual order of strings depends on the player's language.</summary>
        internal static int Compare(object one, object other)
        {
            if (one == null || other == null) return (one != null).CompareTo(other != null);
            if (one is string) return string.CompareOrdinal((string)one, (string)other);
            if (one is IConvertible) return ((IComparable)one).CompareTo(other);
            foreach (FieldInfo field in Json.Fields(one.GetType()))
            {
                int order = Compare(field.GetValue(one), field.GetValue(other));
                if (order != 0) return order;
            }
            return 0;
        }
    }
}
