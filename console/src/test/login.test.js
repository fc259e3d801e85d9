// Single sign-on, against a certified OpenID Connect provider whose ID tokens last 6 s.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { appendFile, readFile, stat, writeFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { join } from 'node:path';
import { text } from 'node:stream/consumers';
import { after, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import Provider from 'oidc-provider';
import { findButton, findRow, openConsole, waitForText } from './browser.js';
import { CUSTODY_COMMAND } from './cluster.js';
import { startSuite } from './suite.js';

const TOKEN_LIFETIME_SECONDS = 6;

const { cluster, browser } = await startSuite([{ name: 'erp-1' }, { name: 'payroll' }]);
const server = createServer().listen(0, '127.0.0.1');
await once(server, 'listening');
after(stopProvider);
const issuer = `http://127.0.0.1:${/** @type {import('node:net').AddressInfo} */ (server.address()).port}`;
const provider = new Provider(issuer, {
  clients: [
    {
      client_id: 'custody',
      token_endpoint_auth_method: 'none',
      grant_types: ['urn:ietf:params:oauth:grant-type:device_code', 'refresh_token'],
      response_types: [],
      redirect_uris: [],
    },
  ],
  features: { deviceFlow: { enabled: true } },
  claims: { openid: ['sub'], profile: ['preferred_username', 'groups'] },
  conformIdTokenClaims: false,
  ttl: { IdToken: TOKEN_LIFETIME_SECONDS },
  findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, preferred_username: sub, groups: ['erp-ops'] }) }),
});
server.on('request', provider.callback());
await appendFile(
  join(cluster.directory, 'config/credentials/tokens.yaml'),
  `oidc: {issuer: "${issuer}", client_id: custody, roles: [{claim: erp-ops, role: operator, groups: [erp-*]}]}\n`,
);
// This rewrites the file, and must keep the key.
await cluster.runCommand(
  'credentials',
  'create',
  '--dir',
  join(cluster.directory, 'config/credentials'),
  '--viewer',
  'other',
);
for (const node of cluster.nodes) {
  const signal = AbortSignal.timeout(60_000);
  while (!(await fetch(`${node.api_url}/v1/login`, { method: 'POST' })).ok) {
    await setTimeout(200, null, { signal });
  }
}

function stopProvider() {
  server.close();
  server.closeAllConnections();
}

/** Goes through the provider's pages, which load nothing from elsewhere. @param {string} url @param {string} userName */
async function confirmLogin(url, userName) {
  const page = await browser.newPage();
  await page.route(
    (requested) => requested.origin !== issuer,
    (route) => route.abort(),
  );
  await page.goto(url);
  await findButton(page, 'Continue').click();
  await page.locator('[name=login]').fill(userName);
  await page.locator('[name=password]').fill('any');
  await findButton(page, 'Sign-in').click();
  await findButton(page, 'Continue').click();
  await waitForText(page, 'Sign-in Success');
  await page.close();
}

test('signs the CLI in, renews its token, and audits the user', async () => {
  const configurationFile = join(cluster.directory, 'sso.yaml');
  const staticConfiguration = await readFile(join(cluster.directory, 'client.yaml'), 'utf8');
  await writeFile(configurationFile, staticConfiguration.replaceAll(/token_file: .*/g, 'login_file: login.yaml'));
  /** @param {string[]} commandArguments */
  const runAsUser = (...commandArguments) => cluster.runCommand(...commandArguments, '--config', configurationFile);
  await assert.rejects(runAsUser('group', 'list'), /run `custody login`/);

  const login = spawn(CUSTODY_COMMAND, ['login', '--config', configurationFile]);
  const [prompt] = await once(login.stderr, 'data');
  await confirmLogin(String(prompt).match(/http\S+/)?.[0] ?? '', 'alice');
  assert.equal(await text(login.stdout), 'signed in as sso:alice: operator of erp-*\n');
  const loginFile = join(cluster.directory, 'login.yaml');
  assert.equal((await stat(loginFile)).mode & 0o777, 0o600);

  // The provider revokes a login whose refresh token is used twice.
  const firstContent = await readFile(loginFile, 'utf8');
  for (let round = 0; round < 2; round++) {
    await setTimeout(TOKEN_LIFETIME_SECONDS * 500);
    const contentBefore = await readFile(loginFile, 'utf8');
    await Promise.all([runAsUser('group', 'list'), runAsUser('group', 'list')]);
    assert.notEqual((await readFile(loginFile, 'utf8')).split('\n')[0], contentBefore.split('\n')[0]);
  }
  assert.match(firstContent, /refresh_token/);
  await runAsUser('mirror', 'pause', 'erp-1', '--yes');
  await assert.rejects(runAsUser('mirror', 'pause', 'payroll', '--yes'), /payroll/);
  assert.match(JSON.stringify(await cluster.runCommand('audit', 'list', '--actor', 'sso:alice')), /erp-1/);
});

test('signs the console in, renews its token, and survives the loss of the provider', async () => {
  const { page, errors } = await openConsole(browser, `${cluster.nodes[0].api_url}/#/groups`);
  await findButton(page, 'Use single sign-on').click();
  await confirmLogin((await page.getByRole('link').getAttribute('href')) ?? '', 'bob');
  await waitForText(page, 'sso:bob · operator of erp-*');
  await findRow(page, 'erp-1').waitFor();
  assert.equal(await findRow(page, 'payroll').count(), 0);
  await page.waitForResponse(
    (response) => response.request().postData()?.includes('refresh_token') === true && response.ok(),
  );

  stopProvider();
  await page.reload();

  await findRow(page, 'erp-1').waitFor();
  assert.deepEqual(Object.keys(await cluster.readActiveRegions()), ['erp-1', 'payroll']);
  assert.deepEqual(errors, []);
  await page.close();
});
