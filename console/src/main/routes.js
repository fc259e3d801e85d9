import { useLayoutEffect, useMemo, useState } from 'preact/hooks';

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

/** @returns {Route & {navigationCount: number}} */
export function useRoute() {
  const [navigationCount, setNavigationCount] = useState(0);
  useLayoutEffect(() => {
    const countNavigation = () => setNavigationCount((count) => count + 1);
    addEventListener('hashchange', countNavigation);
    return () => removeEventListener('hashchange', countNavigation);
  }, []);
  return useMemo(() => ({ ...parseRoute(), navigationCount }), [navigationCount]);
}

/**
 * A state that is kept in the URL of the current history entry, so that it survives Back and a reload.
 * @param {string} name
 * @returns {[string, (value: string) => void]}
 */
export function useRouteParameter(name, defaultValue = '') {
  const [value, setValue] = useState(() => parseRoute().query.get(name) ?? defaultValue);
  /** @param {string} newValue */
  function saveValue(newValue) {
    const { section, query } = parseRoute();
    if (newValue === defaultValue) {
      query.delete(name);
    } else {
      query.set(name, newValue);
    }
    setValue(newValue);
    history.replaceState(null, '', formatLink(section, Object.fromEntries(query)));
  }
  return [value, saveValue];
}

/** @returns {Route} */
function parseRoute() {
  const [path, queryText] = location.hash.split('?');
  const query = new URLSearchParams(queryText);
  return { section: path.slice('#/'.length) || 'overview', id: query.get('id') ?? '', query };
}
