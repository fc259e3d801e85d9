import { execFile } from 'node:child_process';
import { mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';

const CUSTODY_COMMAND = process.env.CUSTODY_COMMAND ?? fileURLToPath(new URL('../../../custody', import.meta.url));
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
   * @param {({name: string} & Partial<Schema<'GroupFile.Group'>>)[]} groups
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

  /** Cuts the link, takes the groups over in south, and leaves the link cut. @param {string[]} names */
  async splitGroups(names) {
    await this.runLocalCommand('link', 'cut');
    await this.runCommand('takeover', ...names, '--region', 'south', '--yes');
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
