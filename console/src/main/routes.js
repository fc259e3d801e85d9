import { useEffect, useState } from 'preact/hooks';

/** @typedef {{section: string, id: string, query: URLSearchParams}} Route */

/**
 * Returns the link to a page. Routes are fragments, so following one sends no request.
 * @param {string} section
 * @param {Record<string, string>} [query] the key `id` selects one item of the section
 */
export function formatLink(section, query = {}) {
  const queryText = new URLSearchParams(query).toString();
  return `#/${section}${queryText && '?'}${queryText}`;
}

/** @returns {Route & {fragment: string}} */
export function useRoute() {
  const [fragment, setFragment] = useState(location.hash);
  useEffect(() => {
    const readFragment = () => setFragment(location.hash);
    addEventListener('hashchange', readFragment);
    readFragment();
    return () => removeEventListener('hashchange', readFragment);
  }, []);
  const [path, queryText] = fragment.split('?');
  const query = new URLSearchParams(queryText);
  return { fragment, section: path.slice('#/'.length) || 'overview', id: query.get('id') ?? '', query };
}
