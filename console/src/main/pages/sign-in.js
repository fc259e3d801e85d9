import { h } from 'preact';
import { useOperation } from '../api/hooks.js';
import { ApiError } from '../api/region-client.js';
import { openSession } from '../api/session.js';
import { Notice } from '../components/basics.js';

/** @param {{initialError: Error | null, onSignIn: (session: import('../api/session.js').Session) => void}} props */
export function SignInPage({ initialError, onSignIn }) {
  const { isRunning, error, runOperation } = useOperation(initialError);

  /** @param {Event} event */
  function handleSubmit(event) {
    event.preventDefault();
    const fields = new FormData(/** @type {HTMLFormElement} */ (event.currentTarget));
    const tokens = { token: String(fields.get('token')).trim(), peerToken: String(fields.get('peerToken')).trim() };
    runOperation(() => openSession(tokens).then(onSignIn));
  }

  const isRejected = error instanceof ApiError && error.status === 401;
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
      h('p', { class: 'muted' }, 'Tokens stay in this tab, and are sent only to the nodes of the two regions.'),
    ),
  );
}
