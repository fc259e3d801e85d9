import { execFile } from 'node:child_process';
import { mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { setTimeout } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { sendRequest } from '../main/api/region-client.js';

export const CUSTODY_COMMAND =
  process.env.CUSTODY_COMMAND ?? fileURLToPath(new URL('../../../custody', import.meta.url));
const WAIT_TIMEOUT_SECONDS = 90;
const POLL_INTERVAL_MILLIS = 200;
const MAX_OUTPUT_BYTES = 64 << 20;

const runProgram = promisify(execFile);

/** A local cluster of real processes in a temporary directory. */
export class Cluster {
  /** @type {{name: string, region: string, api_url: string, nbd_url: string}[]} */
  nodes = [];
  operatorToken = '';
  viewerToken = '';

  /** @param {string} directory */
  constructor(directory) {
    this.directory = directory;
  }

  static async create() {
    return new Cluster(await mkdtemp(join(tmpdir(), 'console-test-')));
  }

  /** @param {string[]} options for `custody local up` */
  async startNodes(...options) {
    this.nodes = (await this.runLocalCommand('up', ...options)).nodes;
    const credentialsDirectory = join(this.directory, 'config/credentials');
    await this.runCommand('credentials', 'create', '--dir', credentialsDirectory, '--viewer', 'dashboard');
    this.operatorToken = (await readFile(join(this.directory, 'config/token'), 'utf8')).trim();
    this.viewerToken = (await readFile(join(credentialsDirectory, 'tokens/dashboard.token'), 'utf8')).trim();
  }

  async removeCluster() {
    await this.runLocalCommand('down');
    await rm(this.directory, { recursive: true });
  }

  /** Runs `custody` and returns its JSON document. @param {string[]} commandArguments @returns {Promise<any>} */
  async runCommand(...commandArguments) {
    const env = { ...process.env, CUSTODY_CONFIG: join(this.directory, 'client.yaml') };
    const { stdout } = await runProgram(CUSTODY_COMMAND, [...commandArguments, '--json'], {
      env,
      maxBuffer: MAX_OUTPUT_BYTES,
    });
    return JSON.parse(stdout);
  }

  /** @param {string[]} commandArguments */
  runLocalCommand(...commandArguments) {
    return this.runCommand('local', ...commandArguments, '--dir', this.directory);
  }

  /**
   * Creates groups that, by default, are active in north and have the disk `data`.
   * @param {({name: string} & {[key in keyof Schema<'GroupFile.Group'>]?: unknown})[]} groups
   */
  async createGroups(groups) {
    const servers = [{ name: 'db', disks: [{ name: 'data', size: '1GiB' }] }];
    const file = join(this.directory, 'groups.json');
    await writeFile(
      file,
      JSON.stringify({ groups: groups.map((group) => ({ active_region: 'north', servers, ...group })) }),
    );
    await this.runCommand('group', 'apply', '-f', file, '--yes');
    await this.runCommand('group', 'wait', '--all', '--for', 'protected');
  }

  /** Returns each stored copy of every backup. */
  async listBackupCopies() {
    /** @type {Schema<'BackupList'>[]} */
    const lists = await Promise.all(['north', 'south'].map((region) => this.callApi(region, '/backups')));
    return lists.flatMap((list) => list.backups);
  }

  /** Cuts the link, takes the groups over in south, and leaves the link cut. @param {string[]} names */
  async splitGroups(names) {
    await this.runLocalCommand('link', 'cut');
    await this.runCommand('takeover', ...names, '--region', 'south', '--yes');
  }

  /** Heals the link, and returns once both regions reach each other for every group. */
  async healLink() {
    await this.runLocalCommand('link', 'heal');
    const signal = AbortSignal.timeout(WAIT_TIMEOUT_SECONDS * 1000);
    for (const region of ['north', 'south']) {
      /** @returns {Promise<Schema<'GroupList'>>} */
      const listGroups = () => this.callApi(region, '/groups');
      while (!(await listGroups()).groups.every(({ status }) => status?.peer?.reachable)) {
        await setTimeout(POLL_INTERVAL_MILLIS, null, { signal });
      }
    }
  }

  /** @param {string[]} names */
  killNodes(...names) {
    return Promise.all(names.map((name) => this.runLocalCommand('node', 'kill', name)));
  }

  /** @param {string} region @param {string} path @param {object} [body] */
  callApi(region, path, body) {
    return sendRequest(`${this.listNodes(region)[0].api_url}/v1${path}`, this.operatorToken, body);
  }

  /**
   * Runs a job through the API, which saves the start of a JVM, and returns it once it has finished.
   * @param {string} region @param {Schema<'JobAction'>} action @param {string[]} names @param {object} fields of the request
   * @returns {Promise<Schema<'JobView'>>}
   */
  async runJob(region, action, names, fields = {}) {
    const signal = AbortSignal.timeout(WAIT_TIMEOUT_SECONDS * 1000);
    let job = await this.callApi(region, '/jobs', {
      request_id: crypto.randomUUID(),
      action,
      groups: { names },
      ...fields,
    });
    while (!job.finished) {
      signal.throwIfAborted();
      job = await this.callApi(region, `/jobs/${job.request_id}?wait_seconds=2`);
    }
    return job;
  }

  /** Splits `group`, writes to it in north, stands north down, and returns the backup's ID. @param {string} group */
  async createBackup(group, byteCount = 4096) {
    await this.runJob('south', 'takeover', [group], { force: true });
    await this.writeDisks([{ region: 'north', group, byteCount }]);
    const { results } = await this.runCommand('resync', group, '--stand-down', 'north', '--yes');
    return /** @type {string} */ (results[0].backup_id);
  }

  /** Waits for the automatic copy of a backup in `region`, and deletes that copy. @param {string} backupId @param {string} region */
  async deleteSecondCopy(backupId, region) {
    // This job ends after the automatic copy.
    await this.runCommand('backup', 'copy', backupId, '--to', region);
    await this.runCommand('backup', 'delete', backupId, '--region', region, '--yes');
  }

  /** Writes incompressible data to the start of each disk. @param {{region: string, group: string, byteCount: number}[]} writes */
  async writeDisks(writes) {
    const commands = writes.flatMap(({ region, group, byteCount }) => [
      `open -o driver=raw ${this.listNodes(region)[0].nbd_url}/${group}/data`,
      `write -q -s /dev/urandom 0 ${byteCount}`,
      'close',
    ]);
    await runProgram(
      'qemu-io',
      commands.flatMap((command) => ['-c', command]),
    );
  }

  /** Returns, by group name, the regions in which the CLI reports it as active. @returns {Promise<Record<string, string>>} */
  async readActiveRegions() {
    /** @type {{groups: {name: string, regions: Record<string, {state: string} | null>}[]}} */
    const { groups } = await this.runCommand('group', 'list');
    return Object.fromEntries(
      groups.map(({ name, regions }) => [
        name,
        Object.keys(regions)
          .filter((region) => regions[region]?.state === 'active')
          .join('+'),
      ]),
    );
  }

  /** @param {string} region */
  listNodes(region) {
    return this.nodes.filter((node) => node.region === region);
  }
}
