// What the page's scripts share. All text from the cluster enters the page as text
// nodes or attribute values, never as markup.

export const $ = (selector) => document.querySelector(selector);

export function element(tag, className, ...content) {
  const e = Object.assign(document.createElement(tag), { className });
  e.append(...content);
  return e;
}

export async function call(method, path, form) {
  const token = sessionStorage.getItem("token");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const response = await fetch(path, { method, headers, body: form, signal: AbortSignal.timeout(30000) });
  const body = await response.json();
  const failure = body.fault ?? body.error; // Prometheus's endpoints have the first
  if (failure) throw Object.assign(new Error(failure.message), { code: failure.code });
  return body;
}

export function show(target, text) {
  target.textContent = text;
  target.hidden = !text;
}
