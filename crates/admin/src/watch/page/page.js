// Draws /overview.json, which is what `keelhaul top --json` prints. Clients choose many of the
// names in it, so everything goes into the page as text, and nothing as markup.
"use strict";

const PAUSE_MS = 2000;
const LISTED_NODES = 200;
const WAITS = ["client", "network", "credit", "disk", "catalog", "cpu", "write"];

// Words and figures

function bytes(amount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  for (; amount >= 1000 && units.length > 1; units.shift()) amount /= 1024;
  return `${amount.toFixed(amount < 10 && units[0] !== "B" ? 1 : 0)} ${units[0]}`;
}

function time(ms) {
  if (ms === null) return "–";
  if (ms < 1e3) return `${ms.toFixed(ms > 0 && ms < 10 ? 1 : 0)} ms`;
  if (ms >= 6e6) return ms < 1.728e8 ? `${(ms / 3.6e6).toFixed(1)} h` : `${Math.round(ms / 8.64e7)} days`;
  return ms < 1e5 ? `${(ms / 1e3).toFixed(1)} s` : `${Math.round(ms / 6e4)} min`;
}

const rate = (amount) => `${bytes(amount)}/s`;
const whole = (number) => Math.round(number).toLocaleString("en");
const who = (client) => [client.tenant, client.subject, client.label].filter(Boolean).join("/");
const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);

// Elements

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const show = (id, ...children) => document.getElementById(id).replaceChildren(...children.flat());
const key = (colour, ...words) => html("span", { class: `key ${colour}` }, ...words);

// `parts` are [colour, amount], and `full` is the amount that fills the bar.
function bar(full, parts) {
  const piece = ([colour, amount]) => {
    const element = html("span", { class: colour, title: colour });
    element.style.width = `${Math.max((100 * amount) / full, 1)}%`;
    return element;
  };
  return html("span", { class: "bar" }, parts.filter(([, amount]) => amount > 0).map(piece));
}

function waits(totals) {
  const counts = WAITS.filter((wait) => totals.waiting[wait]).map((wait) => [wait, totals.waiting[wait]]);
  const words = counts.map(([wait, count]) => `${wait} ${whole(count)}`).join(", ");
  return [bar(totals.streams, counts), html("small", {}, words)];
}

// `columns` maps each title to what its cells hold. A title that begins with ">" is set flush right.
function table(rows, isBad, columns) {
  if (rows.length === 0) return html("small", {}, "None.");
  const cells = (tag, content) =>
    Object.keys(columns).map((title) => html(tag, title[0] === ">" ? { class: "number" } : {}, content(title)));
  const line = (row) => html("tr", isBad(row) ? { class: "bad" } : {}, cells("td", (title) => columns[title](row)));
  return html("table", {}, html("tr", {}, cells("th", (title) => title.replace(">", ""))), rows.map(line));
}

// `series` are [colour, name, field]. A second in which a field is null leaves a gap.
function chart(overview, format, series) {
  const [left, right, top, bottom] = [62, 415, 8, 98];
  const { history, now } = overview;
  const seconds = Math.max(history.length - 1, 30);
  const highest = Math.max(2, ...series.flatMap(([, , field]) => history.map((second) => second[field])));
  const x = (index) => right - ((history.length - 1 - index) / seconds) * (right - left);
  const y = (value) => bottom - (value / highest) * (bottom - top);
  const level = (value) => [
    svg("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 6, y: y(value) + 3, "text-anchor": "end" }, format(value)),
  ];
  const curve = ([colour, , field]) => {
    const step = (second, index) => {
      if (second[field] === null) return "";
      const point = `${x(index).toFixed(1)} ${y(second[field]).toFixed(1)}`;
      return (history[index - 1]?.[field] ?? null) === null ? `M${point}h0` : `L${point}`;
    };
    return svg("path", { class: colour, d: history.map(step).join("") });
  };
  const latest = ([colour, name, field]) => key(colour, `${name} `, html("b", {}, format(now[field])));
  return [
    svg("svg", { viewBox: "0 0 420 114", role: "img" },
      [0, highest / 2, highest].flatMap(level),
      series.map(curve),
      svg("text", { x: left, y: 111 }, `${seconds} s ago`),
      svg("text", { x: right, y: 111, "text-anchor": "end" }, "now")),
    html("p", { class: "legend" }, series.map(latest)),
  ];
}

// The page, from top to bottom

function drawSummary({ cluster, total, now, hot_names, findings }) {
  const { nodes, awaited, healthy } = cluster;
  if (awaited) setVerdict("", "Asking a keeper…");
  else if (healthy && now.failures + now.refusals > 0) setVerdict("bad", "Not serving all requests");
  else setVerdict(healthy ? "good" : "bad", healthy ? "All nodes and copies in place" : "Not healthy");
  const reported = {
    "Nodes up": `${nodes.filter((node) => node.up).length} of ${nodes.length}`,
    "Capacity used": `${bytes(sum(nodes, (node) => node.used_bytes ?? 0))} of ${bytes(sum(nodes, (node) => node.capacity_bytes ?? 0))}`,
    "Large uploads kept as": cluster.scheme,
    "Bytes on disk for each byte": cluster.overhead?.toFixed(2) ?? "-",
    "Erasure-coded": `${bytes(cluster.coded_bytes)} of ${bytes(cluster.bytes)}`,
    "Archive of the catalog": bytes(cluster.archive.bytes),
    "Chunks to repair": whole(cluster.under_replicated_chunks),
    "Groups moving": whole(cluster.moving_groups),
  };
  const facts = { ...(awaited ? {} : reported), Connections: whole(total.connections), Streams: whole(total.streams) };
  if (hot_names.length > 0) facts["Hot names"] = hot_names.map((it) => `${it.object} of ${it.tenant}, ${whole(it.requests)}/s`).join("; ");
  show("facts", Object.entries(facts).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value))));
  const tell = ({ kind, culprit, text }) =>
    html("li", {}, html("em", {}, kind), " ", culprit ? [html("strong", {}, culprit), " "] : [], text);
  show("findings", findings.map(tell));
}

function drawCharts(overview) {
  show("throughput", chart(overview, rate, [["first", "down", "downloaded_bytes"], ["second", "up", "uploaded_bytes"]]));
  show("latency", chart(overview, time, [["first", "get p99", "get_p99_ms"], ["second", "put p99", "put_p99_ms"]]));
  show("requests", chart(overview, whole, [["first", "all", "requests"], ["failing", "failed", "failures"]]));
}

function drawCapacity({ cluster }) {
  show("capacity", table(cluster.capacity, () => false, {
    Class: (it) => it.class,
    ">Nodes": (it) => whole(it.nodes),
    Used: (it) => [bar(100, [["data", it.percent_full]]), html("small", {}, `${it.percent_full}% of ${bytes(it.capacity_bytes)}`)],
    Fullest: (it) => `${it.fullest_node}, ${it.fullest_percent}%`,
  }));
}

function drawWork({ cluster }) {
  show("work", table(cluster.work, () => false, {
    Work: (it) => it.kind.replace("_", " "),
    "Data of": (it) => it.node ?? "all",
    Done: (it) => [bar(100, [["data", it.percent_done]]), html("small", {}, `${it.percent_done}%`)],
    ">To go": (it) => ("bytes_left" in it ? bytes(it.bytes_left) : `${whole(it.chunks_left)} chunks`),
    ">Time left": (it) => ("seconds_left" in it ? time(1e3 * Math.max(it.seconds_left, 1)) : "unknown"),
  }));
}

function drawGateways({ gateways }) {
  const budget = ({ limit_bytes, data_bytes, credit_bytes, overhead_bytes }) => [
    bar(limit_bytes, [["data", data_bytes], ["granted", credit_bytes], ["overhead", overhead_bytes]]),
    html("small", {}, `${bytes(data_bytes + credit_bytes + overhead_bytes)} of ${bytes(limit_bytes)}`),
  ];
  show("gateways", table(gateways, (it) => it.problem || it.memory.waiters > 0, {
    Gateway: (it) => it.name,
    Memory: (it) => it.problem ?? budget(it.memory),
    "By tenant": (it) => html("small", {}, it.tenants.map((t) => `${t.name} ${bytes(t.memory_bytes)}`).join(", ")),
    ">Down": (it) => rate(it.now.downloaded_bytes),
    ">Up": (it) => rate(it.now.uploaded_bytes),
    ">Streams": (it) => whole(it.streams),
    "Waiting for": waits,
  }));
  show("legend",
    "Memory: ", key("data", "holds data"), key("granted", "backs credit"), key("overhead", "connections and slots"),
    "Waiting for: ", WAITS.map((wait) => key(wait, wait)));
}

function drawDisks({ disks, findings }) {
  const latency = (disk) => Math.max(disk.read_ms, disk.write_ms);
  const isBlamed = (disk) => findings.some((finding) => finding.culprit === disk.name);
  const slowest = Math.max(50, ...disks.map(latency));
  show("disks", table(disks, isBlamed, {
    Node: (it) => it.name,
    Latency: (it) => bar(slowest, [[isBlamed(it) ? "failing" : "overhead", latency(it)]]),
    ">Read": (it) => time(it.read_ms),
    ">Write": (it) => time(it.write_ms),
    ">Streams held up": (it) => whole(it.waiting),
  }));
}

function drawClients({ tenants, connections, streams }) {
  const memory = (rows) => {
    const most = Math.max(...rows.map((row) => row.memory_bytes));
    return (row) => [bar(most, [["data", row.memory_bytes]]), html("small", {}, bytes(row.memory_bytes))];
  };
  const counts = { ">Streams": (it) => whole(it.streams), ">Stalled": (it) => whole(it.stalled) };
  show("tenants", table(tenants, () => false, {
    Tenant: (it) => it.name,
    Memory: memory(tenants),
    ">Connections": (it) => whole(it.connections),
    ...counts,
  }));
  show("connections", table(connections, (it) => it.stalled > 0, {
    Client: (it) => who(it.client),
    From: (it) => it.client.address,
    To: (it) => it.gateway,
    Memory: memory(connections),
    ...counts,
    "Waiting for": waits,
  }));
  show("streams", table(streams, (it) => it.stalled, {
    Request: (it) => `${it.operation} ${it.object}`,
    Client: (it) => who(it.client),
    On: (it) => it.gateway,
    ">Memory": (it) => bytes(it.memory_bytes),
    ">Moved": (it) => bytes(it.moved_bytes),
    "Waiting for": (it) => key(it.waiting_for, [it.waiting_for, it.disk].filter(Boolean).join(" ")),
    ">Since": (it) => time(it.waited_ms),
    Id: (it) => html("code", {}, it.request),
  }));
}

function drawHoldings({ cluster }) {
  const against = (format, amount, quota) => format(amount) + (quota === null ? "" : ` of ${format(quota)}`);
  show("holdings", table(cluster.usage?.holdings ?? [], () => false, {
    Tenant: (it) => it.tenant,
    Bucket: (it) => it.bucket ?? "all",
    ">Stored": (it) => against(bytes, it.bytes, it.quota_bytes),
    ">Objects": (it) => against(whole, it.objects, it.quota_objects),
  }));
}

function drawShards({ cluster }) {
  show("shards", table(cluster.shards, (it) => it.members_up < it.members, {
    Shard: (it) => `${it.shard}`,
    "Members up": (it) => `${it.members_up} of ${it.members}`,
    Leader: (it) => it.leader ?? "none",
  }));
}

function drawNodes({ cluster }) {
  const detail = (node) =>
    node.problem ?? (node.capacity_bytes ? `${bytes(node.used_bytes)} of ${bytes(node.capacity_bytes)}` : node.state ?? node.role);
  const tile = (node) =>
    html("div", { class: node.problem ? "tile bad" : "tile", title: node.address }, node.name, html("small", {}, detail(node)));
  const others = cluster.nodes.length - LISTED_NODES;
  show("nodes", cluster.nodes.slice(0, LISTED_NODES).map(tile), others > 0 ? html("small", {}, `and ${whole(others)} more`) : []);
}

function setVerdict(tone, words) {
  document.getElementById("verdict").className = `pill ${tone}`;
  show("verdict", words);
}

async function refresh() {
  try {
    // The key is in the link's fragment, which browsers keep out of requests and referrers.
    const response = await fetch("overview.json", { headers: { Authorization: `Bearer ${location.hash.slice(1)}` } });
    if (!response.ok) throw new Error(await response.text());
    const overview = await response.json();
    for (const draw of [drawSummary, drawCharts, drawCapacity, drawWork, drawGateways, drawDisks, drawClients, drawHoldings, drawShards, drawNodes]) draw(overview);
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    setVerdict("bad", `No news: ${error.message}`);
  }
}

// A tab that nobody looks at asks nothing of the cluster.
(async () => {
  await refresh();
  for (;;) {
    await new Promise((wake) => setTimeout(wake, PAUSE_MS));
    if (!document.hidden) await refresh();
  }
})();
