export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatRate(rate) {
  return rate.toLocaleString("en-US", { maximumFractionDigits: rate < 100 ? 2 : 0 });
}

export function formatLatency(seconds) {
  return seconds > 0 && seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${Number(seconds.toPrecision(2))} s`;
}

export function formatDuration(seconds) {
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.max(0, Math.round(seconds / length))} ${unit}`;
}

// Formats a Unix time as HH:MM:SS in the viewer's time zone.
export function formatClock(time) {
  return new Date(time * 1000).toLocaleTimeString("en-GB");
}

export function capitalizeText(text) {
  return text.charAt(0).toUpperCase() + text.slice(1);
}
