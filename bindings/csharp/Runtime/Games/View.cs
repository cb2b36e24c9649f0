using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;

namespace Murmuration.Games
{
    /// <summary>A read-only part of a game's state, such as <c>game.State["land"][7]["owner"]</c>.</summary>
    /// <remarks>
    /// A session's view is only a path. Nothing is read until its value is asked for, and that is then the present one.
    /// A part that does not exist is empty, as everything is before the first "loaded" news.
    /// </remarks>
    public sealed class View
    {
        const int PageRows = 1000;
        static readonly object Absent = new object();
        readonly Session session;
        readonly bool predicted;
        readonly string[] path;
        /// <summary>The value of a view that has no session.</summary>
        readonly object held;

        internal View(Session session, bool predicted, params string[] path)
        {
            this.session = session;
            this.predicted = predicted;
            this.path = path;
        }

        internal View(object value) { held = value; }

        /// <summary>A field, a row of a table, or a member of an object.</summary>
        public View this[string name] => session != null ? new View(session, predicted, path.Concat(new[] { name }).ToArray()) : new View(Part(name));

        /// <summary>A numbered row or member, or an item of an array.</summary>
        public View this[long number] => this[number.ToString(CultureInfo.InvariantCulture)];

        /// <summary>Whether the state has this part.</summary>
        public bool Exists => IsTable || Read() != Absent;

        /// <summary>How many rows, members or items it has.</summary>
        public long Count => IsTable ? (long)session.Call(new { count = new { field = path[0], predicted } }) : Rows().LongCount();

        /// <summary>A copy of it, or the type's default if it is null or absent.</summary>
        /// <typeparam name="T">
        /// A number, string, bool or enum; an array, list or dictionary by string; or a struct or class, whose fields match members in either case.
        /// </typeparam>
        /// <exception cref="FormatException">The value has another type.</exception>
        public T As<T>()
        {
            object value = Read();
            return value == Absent || value == null ? default(T) : (T)Json.As(typeof(T), value);
        }

        /// <summary>Its rows, members or items, from the start or else after a key. A table is read a thousand rows at a time, numbered ones first.</summary>
        public IEnumerable<KeyValuePair<string, View>> Rows(string after = null)
        {
            if (IsTable) return Pages(after);
            object value = Read();
            var items = (value as List<object>)?.Select((it, at) => Row(at.ToString(CultureInfo.InvariantCulture), it));
            var all = items ?? (value as Dictionary<string, object>)?.Select(it => Row(it.Key, it.Value)) ?? new KeyValuePair<string, View>[0];
            return after == null ? all : all.SkipWhile(it => it.Key != after).Skip(1);
        }

        /// <summary>Its JSON.</summary>
        public override string ToString() => Json.Write(As<object>());

        bool IsTable => session != null && path.Length == 1 && "table".Equals(new View(session.Call(new { fields = new { predicted } })).Part(path[0]));

        static KeyValuePair<string, View> Row(string key, object value) => new KeyValuePair<string, View>(key, new View(value));

        object Read() => session == null ? held : new View(session.Call(new { get = new { path, predicted } })).Part("value");

        object Part(string name)
        {
            var items = held as List<object>;
            int at;
            if (items != null) return int.TryParse(name, NumberStyles.None, CultureInfo.InvariantCulture, out at) && at < items.Count ? items[at] : Absent;
            object value = null;
            return (held as Dictionary<string, object>)?.TryGetValue(name, out value) == true ? value : Absent;
        }

        IEnumerable<KeyValuePair<string, View>> Pages(string after)
        {
            for (int count = PageRows; count == PageRows;)
            {
                var page = (List<object>)session.Call(new { rows = new { field = path[0], after, limit = PageRows, predicted } });
                foreach (List<object> row in page) yield return Row(after = (string)row[0], row[1]);
                count = page.Count;
            }
        }
    }
}
