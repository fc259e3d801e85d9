// Every module is imported statically, so that an open console needs nothing more from the node that served it.
import { h, render } from 'preact';
import { findStoredTokens, openSession } from './api/session.js';
import { App } from './app.js';
import { SignInPage } from './pages/sign-in.js';

/** @param {import('./api/session.js').Session} session */
function showApp(session) {
  render(h(App, { session }), document.body);
}

/** @param {Error | null} initialError */
function showSignIn(initialError) {
  render(h(SignInPage, { initialError, onSignIn: showApp }), document.body);
}

const tokens = findStoredTokens();
if (tokens) {
  openSession(tokens).then(showApp, showSignIn);
} else {
  showSignIn(null);
}
