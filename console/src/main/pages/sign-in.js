import { h } from 'preact';
import { useState } from 'preact/hooks';
import { useOperation } from '../api/hooks.js';
import { runLogin } from '../api/login.js';
import { ApiError } from '../api/region-client.js';
import { openSession } from '../api/session.js';
import { Notice } from '../components/basics.js';

/** @param {{initialError: Error | null, onSignIn: (session: import('../api/session.js').Session) => void}} props */
export function SignInPage({ initialError, onSignIn }) {
  const { isRunning, error, runOperation } = useOperation(initialError);
  const [usesProvider, setUsesProvider] = useState(false);
  const [login, setLogin] = useState(/** @type {Schema<'DeviceLogin'> | null} */ (null));

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    setUsesProvider(false);
    const fields = new FormData(/** @type {HTMLFormElement} */ (event.currentTarget));
    const tokens = { token: String(fields.get('token')).trim(), peerToken: String(fields.get('peerToken')).trim() };
    runOperation(() => openSession(tokens).then(onSignIn));
  }

  async function signInWithProvider() {
    setUsesProvider(true);
    await runLogin(setLogin).finally(() => setLogin(null));
    onSignIn(await openSession({ token: '', peerToken: '' }));
  }

  const isRejected = !usesProvider && error instanceof ApiError && error.status === 401;
  return h(
    'main',
    { class: 'sign-in' },
    h(
      'form',
      { class: 'card', method: 'post', onSubmit: handleSubmit },
      h('h1', { class: 'brand' }, h('img', { src: '/console/icon.svg', alt: '' }), 'Custody'),
      h(
        'label',
        { class: 'stacked-field' },
        'Token',
        h('input', { name: 'token', type: 'password', required: true, autofocus: true }),
      ),
      h(
        'label',
        { class: 'stacked-field' },
        'The other region’s token, if it differs',
        h('input', { name: 'peerToken', type: 'password', autocomplete: 'off' }),
      ),
      error &&
        h(
          Notice,
          { tone: 'danger', title: 'Not signed in.' },
          isRejected ? 'The token is wrong or has expired.' : error.message,
        ),
      h('button', { class: 'primary', disabled: isRunning }, 'Sign in'),
      h(
        'button',
        { type: 'button', disabled: isRunning, onClick: () => runOperation(signInWithProvider) },
        'Use single sign-on',
      ),
      login &&
        h(
          Notice,
          { tone: 'busy', title: `Confirm the code ${login.user_code}` },
          h('a', { href: login.verification_uri, target: '_blank', rel: 'noreferrer' }, 'at your identity provider'),
        ),
      h('p', { class: 'muted' }, 'Tokens stay in this tab, and are sent only to the nodes of the two regions.'),
    ),
  );
}
