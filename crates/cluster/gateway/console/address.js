// Reads and writes the page's address, which holds the whole of a search.

/** An address that is copied from a sentence takes its punctuation along. The console's own never end with any. */
const PUNCTUATION = /(?:[.,;:)\]]|%E2%80%9D)+$/;

/** The view's `name`, and its `params`. */
export function readAddress(hash) {
  // A query that was typed into the address may end with its own parenthesis, and a full stop does it no harm.
  const endsWithQuery = /[?&]q=[^&]*$/.test(hash);
  const [, name, query] = (endsWithQuery ? hash : hash.replace(PUNCTUATION, "")).match(/^#?([^?]*)\??(.*)$/);
  return { name, params: new URLSearchParams(query) };
}

export const searchAddress = (entries) => `#search?${new URLSearchParams(entries)}`.replace(/\.$/, "%2E");
