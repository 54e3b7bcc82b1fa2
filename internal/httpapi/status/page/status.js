// The cluster's state, as the status page shows it.

import { $, call, element, show } from "./common.js";

const refreshMs = 2000;
const denseAboveShards = 32;

const count = (n) => n.toLocaleString("en");

function size(bytes) {
  const unit = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${+(bytes / 1024 ** unit).toFixed(1)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][unit]}`;
}

function age(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (s < 120) return `${s} s`;
  return s < 7200 ? `${Math.round(s / 60)} min` : `${(s / 3600).toFixed(1)} h`;
}

function renderHeader(cluster) {
  const lost = cluster.degraded_shards.filter((s) => !s.quorum).length;
  const ready = cluster.nodes.filter((n) => n.state === "ready").length;
  const shards = lost ? `${count(lost)} of ${count(cluster.shards)} shards without a quorum` : "Every shard has a quorum";
  const lacksMap = cluster.map?.quorum === false;
  $("#verdict").textContent = `${shards}${lacksMap ? " · the map has no quorum" : ""} · ${count(ready)} of ${count(cluster.nodes.length)} nodes ready`;
  $("#verdict").className = lost || lacksMap ? "bad" : "";
  const { shard_by: label, skew } = cluster;
  const placement = label && skew ? ` · sharded by ${label}: shard ${skew.largest_shard} has ${skew.ratio.toFixed(1)} times the mean number of series` : "";
  show($("#source"), `as ${cluster.server} saw it at ${new Date(cluster.time).toLocaleTimeString()}${placement}`);
}

function renderAttention(cluster) {
  const row = (what, state, bad, why) =>
    element("tr", "", element("td", "", what), element("td", bad ? "bad" : "", state), element("td", "text", why));
  const lost = cluster.degraded_shards.filter((s) => !s.quorum);
  const machines = cluster.machines.length > 1 ? cluster.machines : [];
  const silent = new Set(machines.filter((m) => m.unreachable === m.replicas + m.learners + m.spares).map((m) => m.host));
  const explained = (n) => (n.state !== "ready" && lost.some((s) => s.shard === n.shard)) || (n.state === "unreachable" && silent.has(n.host));
  const ready = new Set(cluster.nodes.filter((n) => n.state === "ready").map((n) => n.name));
  const { archive, map, remedy } = cluster;
  const rows = [
    ...(remedy ? [row("the cluster", "needs an operator", true, remedy)] : []),
    ...(map?.quorum === false ? [row("the map", "no quorum", true, map.absent ? `waits for ${map.absent.join(" or ")}` : "too many of its disks are empty")] : []),
    ...(archive?.failing ? [row("the archive", `fails for ${count(archive.failing.length)} of the replicas`, true, `${archive.failing[0]}: ${archive.failure}`)] : []),
    ...(cluster.sites ?? []).filter((s) => s.spares_needed).map((s) =>
      row(`site ${s.name}`, `needs spares: ${count(s.spares_needed)}`, false, "unless its machines return, add some with: sluice machine add")),
    ...(cluster.misplaced_shards ?? []).map((s) => row(`shard ${s}`, "lacks a replica in some site", true, "one site may hold both copies of a write")),
    ...lost.map((s) => row(`shard ${s.shard}`, "no quorum", true, s.waits_for.join("\n"))),
    ...cluster.nodes
      .filter((n) => (n.state !== "ready" || n.reason) && !explained(n))
      .map((n) => row(n.name, n.state, n.state === "unreachable", n.reason ?? "")),
    ...(cluster.grows_to ? [row("the cluster", "growing", false, `${count(cluster.shards)} of ${count(cluster.grows_to)} shards`)] : []),
    ...(cluster.copies ?? []).map((c) => row(`shard ${c.shard}`, `${c.learner} replaces ${c.replaces}`, false, c.progress)),
    ...machines.filter((m) => m.state !== "up").map((m) =>
      row(`machine ${m.host}`, m.state, false, `${count(m.replicas)} replicas, ${count(m.spares)} spares`)),
    ...(cluster.losses ?? []).map((l) => row(`shard ${l.shard}`, "may have lost writes", false, "queries warn of its override until: sluice override --acknowledge")),
    ...(cluster.moves ?? []).map((m) => row(m.node, "shares a rack with a peer", false, `move it to one of ${m.to.join(", ")}`)),
    ...(cluster.unknown_racks ? [row("the topology", "racks unknown", false, `give one "rack" to the nodes of each of ${count(cluster.unknown_racks.length)} machines, such as ${cluster.unknown_racks[0]}`)] : []),
    ...[...Map.groupBy(cluster.suspects.filter((s) => ready.has(s.node)), (s) => s.node).values()].map(([s, ...more]) =>
      row(s.node, `suspected by ${s.by}${more.length ? ` and ${count(more.length)} more` : ""}`, false, s.reason)),
  ];
  $("#attention").hidden = rows.length === 0;
  $("#attention tbody").replaceChildren(...rows);
}

function renderSites(cluster) {
  const rows = (cluster.sites ?? []).map((s) => {
    const numbers = [`${count(s.ready_nodes)} of ${count(s.nodes)}`, `${count(s.ready_replicas)} of ${count(cluster.shards)}`, count(s.placers), count(s.spares)];
    return element("tr", "",
      element("td", "", s.name),
      element("td", s.state === "unreachable" ? "bad" : "", s.state),
      ...numbers.map((n) => element("td", "number", n)));
  });
  $("#sites").hidden = rows.length === 0;
  $("#sites tbody").replaceChildren(...rows);
}

function keepToken(text) {
  sessionStorage.setItem("token", text.trim().replace(/[^!-~]/g, "?"));
}

async function cancel(query) {
  if (!confirm(`Cancel ${query.id}, from ${query.client}?`)) return;
  const send = () => call("POST", `api/v1/admin/cancel?id=${encodeURIComponent(query.id)}`);
  try {
    // A cluster without credentials shows its state to all, and asks for a token only now.
    await send().catch((error) => {
      const token = error.code === "unauthorized" && prompt(`${error.message}\n\nToken:`);
      if (!token) throw error;
      keepToken(token);
      return send();
    });
    show($("#notice"), `Cancelled ${query.id}.`);
  } catch (error) {
    show($("#notice"), `Not cancelled: ${error.message}`);
  }
}

function renderQueries(cluster) {
  const focused = document.activeElement.value;
  const rows = cluster.queries.map((q) => {
    const button = Object.assign(element("button", "", "Cancel"), { value: q.id, onclick: () => cancel(q) });
    const numbers = [age(new Date(cluster.time) - new Date(q.started)), count(q.series), count(q.samples), size(q.bytes), size(q.memory_bytes)];
    return element("tr", "",
      element("td", !q.waits_for ? "quiet" : q.waits_for === "client" ? "" : "bad", q.waits_for ?? "nothing"),
      Object.assign(element("td", "text", `${q.purpose} ${q.selectors}`), { title: q.position ? `now at ${q.position}` : "" }),
      element("td", "", `${q.token ?? ""} ${q.client} → ${q.server}`.trim()),
      ...numbers.map((n) => element("td", "number", n)),
      element("td", "quiet", q.id),
      element("td", "", button));
  });
  const more = cluster.more_queries ? `, and ${count(cluster.more_queries)} younger ones` : "";
  $("#queries h2 span").textContent = rows.length ? count(rows.length) + more : "none";
  $("#queries .scroll").hidden = rows.length === 0;
  $("#queries tbody").replaceChildren(...rows);
  [...document.querySelectorAll("#queries button")].find((b) => b.value === focused)?.focus({ preventScroll: true });
}

function renderTree(cluster) {
  const children = Map.groupBy(cluster.nodes, (n) => n.parent ?? "");
  const suspected = new Set(cluster.suspects.map((s) => s.node));
  const lost = new Set(cluster.degraded_shards.filter((s) => !s.quorum).map((s) => s.shard));
  const load = (n) => `${count(n.streams)} ${n.streams === 1 ? "stream" : "streams"}, ${size(n.reserved_bytes)} of ${size(n.budget_bytes)}`;

  function dot(n) {
    let look = [n.streams ? "busy" : "ready", ""];
    if (n.state !== "ready" || n.reason || suspected.has(n.name)) look = ["warn", "!"];
    if (n.state === "unreachable") look = ["down", "×"];
    const title = `${n.name}: ${n.state}${suspected.has(n.name) ? ", suspected" : ""}\n${n.reason ?? load(n)}`;
    return Object.assign(element("span", `dot ${look[0]}`, look[1]), { title });
  }

  function shard([number, replicas]) {
    return element("div", lost.has(number) ? "shard lost" : "shard", element("span", "name", number === undefined ? "spares" : `shard ${number}`), ...replicas.map(dot));
  }

  function server(n) {
    const below = children.get(n.name) ?? [];
    const content = below[0]?.role === "storage" ? [...Map.groupBy(below, (r) => r.shard)].map(shard) : below.map(server);
    const label = element("div", "label", dot(n), element("span", "name", n.name));
    if (n.streams) label.append(element("span", "load quiet", n.role === "root" ? load(n) : size(n.reserved_bytes)));
    return element("div", `server ${n.role}`, label, element("div", "children", ...content));
  }

  show($("#placers"), cluster.map ? `The map's placers: ${cluster.map.placers.join(", ")}.` : "");
  const { archive } = cluster;
  show($("#archive"), archive ? `Archived days: ${count(archive.days)}, with ${size(archive.bytes)}, in ${archive.url}. Due to move: ${count(archive.days_due ?? 0)}.` : "");
  $("#tree").className = cluster.shards > denseAboveShards ? "dense" : "";
  $("#tree").replaceChildren(...children.get("").map(server));
}

function renderNodes(cluster) {
  if (!$("#nodes").open) return;
  const day = (time) => time?.slice(0, 10) ?? "";
  const rows = cluster.nodes.map(({ name, state, version, disk }) =>
    element("tr", "",
      ...[name, state, version ?? ""].map((text) => element("td", "", text)),
      element("td", "number", disk ? count(disk.series) : ""),
      element("td", "", day(disk?.oldest_sample)),
      element("td", "", day(disk?.retention_cutoff)),
      element("td", "number", disk ? size(disk.used_bytes) : ""),
      element("td", disk?.free_bytes < disk?.size_bytes / 10 ? "number bad" : "number", disk ? size(disk.free_bytes) : ""),
      element("td", "", disk?.checked?.slice(0, 16).replace("T", " ") ?? "")));
  $("#nodes tbody").replaceChildren(...rows);
}

// The cluster's state shows other users' queries, so it needs the admin token. A reader still gets the query box.
async function askForToken() {
  try {
    await call("GET", "api/v1/status/buildinfo");
    Object.assign($("main"), { hidden: false, className: "reader" });
    show($("#problem"), "");
    show($("#source"), "Signed in to read. The cluster's state needs the admin token.");
  } catch (error) {
    $("main").hidden = true;
    show($("#problem"), sessionStorage.getItem("token") ? `Not signed in: ${error.message}` : "");
    show($("#source"), "");
  }
  $("#login").hidden = false;
}

async function refresh() {
  try {
    const cluster = await call("GET", "api/v1/status");
    for (const render of [renderHeader, renderAttention, renderSites, renderQueries, renderTree, renderNodes]) render(cluster);
    show($("#problem"), "");
    Object.assign($("main"), { hidden: false, className: "" });
  } catch (error) {
    show($("#verdict"), "");
    $("main").className = "stale";
    if (error.code === "unauthorized") return askForToken();
    show($("#problem"), `No answer from this server: ${error.message}`);
    setTimeout(refreshWhenSeen, refreshMs);
    return;
  }
  $("#verdict").hidden = false;
  setTimeout(refreshWhenSeen, refreshMs);
}

// Gathering the status wakes every node, so a tab that nobody looks at does not ask.
// Browsers hold animation frames back until it shows.
function refreshWhenSeen() {
  requestAnimationFrame(refresh);
}

$("#login").onsubmit = (event) => {
  event.preventDefault();
  keepToken($("#token").value);
  $("#token").value = "";
  $("#login").hidden = true;
  refresh();
};

refresh();
