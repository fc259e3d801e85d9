import { JOB_LIST_LIMIT } from '../model/jobs.js';

const PROBE_TIMEOUT_MILLIS = 3_000;
const QUERY_TIMEOUT_MILLIS = 8_000;
// A submission waits 10 s for groups that have no primary.
const CHANGE_TIMEOUT_MILLIS = 30_000;
const MAX_ATTEMPT_COUNT = 3;
const MAX_CONFLICT_COUNT = 20;
const MAX_CONFLICT_DELAY_MILLIS = 500;

/** An error that the API answered with. */
export class ApiError extends Error {
  /** @param {number} status @param {Schema<'ApiError'>} body */
  constructor(status, body) {
    super(body.message);
    this.status = status;
    this.code = body.error;
    /** Whether an earlier copy of the request got no definite answer, and so may have acted. */
    this.followsUnknownOutcome = false;
  }
}

/** Returns whether the API has answered that it does not accept the request. @param {unknown} error @returns {error is ApiError} */
export function isRejection(error) {
  return error instanceof ApiError && error.status < 500;
}

/** Returns the title of a failed change's notice. @param {Error | null} error */
export function describeChangeFailure(error) {
  return isRejection(error) && !error.followsUnknownOutcome
    ? 'Refused:'
    : 'The region did not confirm the change. Submitting again is safe.';
}

/** The answering node reaches no ZooKeeper quorum, so its answer comes from a cache. */
export class NoQuorumError extends Error {
  /** @param {string} url @param {string} cacheAgeSeconds */
  constructor(url, cacheAgeSeconds) {
    super(`${new URL(url).host} answers from a cache that is ${cacheAgeSeconds} s old`);
  }
}

/** A token, or a function that gives the one for a URL. @typedef {string | ((url: string) => Promise<string>)} TokenSource */

/**
 * Sends one request to one node. It is a POST if it has a body.
 * @param {string} url @param {TokenSource} token @param {object} [body]
 * @returns {Promise<any>}
 */
export async function sendRequest(url, token, body, { requiresQuorum = false, headers = {} } = {}) {
  const tokenText = typeof token === 'string' ? token : await token(url);
  if (/[^\x20-\xff]/.test(tokenText)) {
    throw new ApiError(401, { error: 'unauthorized', message: 'the token has a character that no header can carry' });
  }
  const response = await fetch(url, {
    method: body ? 'POST' : 'GET',
    headers: { ...headers, Authorization: `Bearer ${tokenText}` },
    body: JSON.stringify(body),
    cache: 'no-store',
    redirect: 'error',
    signal: AbortSignal.timeout(body ? CHANGE_TIMEOUT_MILLIS : QUERY_TIMEOUT_MILLIS),
  });
  const content = await response.json();
  const cacheAgeSeconds = response.headers.get('X-Cache-Age-Seconds');
  if (requiresQuorum && cacheAgeSeconds !== null) {
    throw new NoQuorumError(url, cacheAgeSeconds);
  }
  if (!response.ok) {
    throw new ApiError(response.status, content);
  }
  return content;
}

/** Rejects if the node at `origin` is silent. @param {string} origin */
export function probeNode(origin) {
  return fetch(`${origin}/v1/ready`, { cache: 'no-store', signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) });
}

/**
 * An unpaired region matches any, because it cannot hold a group.
 * @param {Schema<'RegionView'>[]} views
 */
function arePairedWithOthers([first, second]) {
  return (
    Boolean(first?.peer_region_id && second?.peer_region_id) &&
    (first.peer_region_id !== second.region_id || second.peer_region_id !== first.region_id)
  );
}

/** One region's API, through whichever of its nodes is ready. Every request is safe to send again. */
export class RegionClient {
  #origins;
  #token;
  #regionViews;
  /** @type {string | null} */
  #currentOrigin = null;

  /**
   * @param {string} region @param {string[]} origins @param {TokenSource} token
   * @param {Map<string, Schema<'RegionView'>>} regionViews by region, from its selected node; both clients share it
   */
  constructor(region, origins, token, regionViews) {
    this.#regionViews = regionViews;
    this.region = region;
    this.#origins = origins;
    this.#token = token;
  }

  /** @returns {Promise<Schema<'RegionView'>>} */
  getRegion() {
    return this.#callApi('/region');
  }

  /** @returns {Promise<Schema<'GroupList'>>} */
  listGroups() {
    return this.#callApi('/groups');
  }

  /** Omits the names that the region does not list. @param {string[]} names @returns {Promise<Schema<'GroupList'>>} */
  queryGroups(names) {
    return this.#callApi('/groups/query?ignore_missing=true', { names });
  }

  /** @param {string} name @returns {Promise<Schema<'GroupDetail'> | null>} */
  findGroup(name) {
    return this.#findItem('groups', name);
  }

  /** @param {string} group @returns {Promise<Schema<'AttachmentList'> | null>} */
  findAttachments(group) {
    return this.#findResource(`/attachments?group=${encodeURIComponent(group)}`);
  }

  /** @param {string} name @returns {Promise<Schema<'GroupHistory'> | null>} */
  findHistory(name) {
    return this.#findItem('groups', name, '/history');
  }

  /** @param {string} name @returns {Promise<Schema<'RpoHistoryList'>>} */
  queryRpoHistory(name) {
    return this.#callApi('/reports/rpo?ignore_missing=true', { names: [name] });
  }

  /** @returns {Promise<Schema<'BackupList'>>} */
  listBackups() {
    return this.#callApi('/backups');
  }

  /** @param {string} name @returns {Promise<Schema<'BackupList'>>} */
  listScheduledPoints(name) {
    return this.#callApi('/backups/query?ignore_missing=true&cause=schedule', { names: [name] });
  }

  /** @param {string} id @returns {Promise<Schema<'BackupView'> | null>} */
  findBackup(id) {
    return this.#findItem('backups', id);
  }

  /** @returns {Promise<Schema<'NodeList'>>} */
  listNodes() {
    return this.#callApi('/nodes');
  }

  /** @returns {Promise<Schema<'CapacityReport'>>} */
  getCapacityReport() {
    return this.#callApi('/reports/capacity');
  }

  /** @param {Record<string, string>} query @returns {Promise<Schema<'AuditPage'>>} */
  readAuditPage(query) {
    return this.#callApi(`/audit?${new URLSearchParams(query)}`);
  }

  /** @returns {Promise<Schema<'JobList'>>} */
  listJobs() {
    return this.#callApi(`/jobs?limit=${JOB_LIST_LIMIT}`);
  }

  /** @param {string} requestId @returns {Promise<Schema<'JobView'> | null>} */
  findJob(requestId, waitSeconds = 0) {
    return this.#findItem('jobs', requestId, `?wait_seconds=${waitSeconds}`);
  }

  /** Returns whether the region had a job with `requestId`, and has deleted it. @param {string} requestId */
  hasExpiredJob(requestId) {
    return this.#callApi(`/jobs/${encodeURIComponent(requestId)}`).then(
      () => false,
      (error) =>
        error instanceof ApiError && error.status === 404 ? error.code === 'expired_job' : Promise.reject(error),
    );
  }

  /** @param {string} requestId @returns {Promise<Schema<'JobProgress'> | null>} */
  findProgress(requestId) {
    return this.#findItem('jobs', requestId, '/progress');
  }

  /**
   * The attempt is fixed, so that a resend joins the job and never retries a group that a node failure interrupted.
   * @param {Schema<'JobRequest'>} request
   * @returns {Promise<Schema<'JobView'>>}
   */
  submitJob(request) {
    const body = { ...request, attempt: 1 };
    return request.dry_run ? this.#callApi('/jobs', body) : this.#sendChange('/jobs', body);
  }

  /** @param {string} requestId */
  cancelJob(requestId) {
    return this.#sendChange(`/jobs/${encodeURIComponent(requestId)}/cancel`, {});
  }

  /** @param {string} requestId @param {Partial<Schema<'JobPriorityRequest'>>} change */
  changeJobPriority(requestId, change) {
    return this.#sendChange(`/jobs/${encodeURIComponent(requestId)}/priority`, change);
  }

  /** @param {string} nodeName @param {number} durationSeconds @returns {Promise<Schema<'NodeChangeView'>>} */
  startMaintenance(nodeName, durationSeconds) {
    return this.#sendChange(
      `/nodes/${encodeURIComponent(nodeName)}/maintenance?duration_seconds=${durationSeconds}`,
      {},
    );
  }

  /** @param {string} nodeName @returns {Promise<Schema<'NodeChangeView'>>} */
  cancelMaintenance(nodeName) {
    return this.#sendChange(`/nodes/${encodeURIComponent(nodeName)}/maintenance/cancel`, {});
  }

  /** @param {string} group @returns {Promise<Schema<'ServerList'> | null>} */
  findServers(group) {
    return this.#findResource(`/servers?group=${encodeURIComponent(group)}`);
  }

  /**
   * @param {string} group @param {string} server @param {Schema<'ServerChangeRequest'>} request
   * @returns {Promise<Schema<'ServerChangeView'>>}
   */
  changeServer(group, server, request) {
    return this.#sendChange(`/groups/${encodeURIComponent(group)}/servers/${encodeURIComponent(server)}`, request);
  }

  /** @param {string} group @param {string} server @returns {Promise<Schema<'ServerLogs'>>} */
  readServerLogs(group, server) {
    return this.#callApi(`/groups/${encodeURIComponent(group)}/servers/${encodeURIComponent(server)}/logs`, {});
  }

  /** @param {string} collection @param {string} id */
  #findItem(collection, id, suffix = '') {
    return this.#findResource(`/${collection}/${encodeURIComponent(id)}${suffix}`);
  }

  /** Returns null after status 404. @param {string} path */
  async #findResource(path) {
    try {
      return await this.#callApi(path);
    } catch (error) {
      if (error instanceof ApiError && error.status === 404) {
        return null;
      }
      throw error;
    }
  }

  /**
   * A copy that a paused node executes after a later change is refused, because its change count is outdated.
   * @param {string} path @param {object} body
   */
  async #sendChange(path, body) {
    let mayHaveActed = false;
    for (let conflictCount = 0; ; conflictCount++) {
      /** @type {Schema<'ChangeCount'>} */
      const { change_count: changeCount } = await this.#callApi('/change-count');
      try {
        return await this.#callApi(path, body, { 'X-Change-Count': String(changeCount) });
      } catch (error) {
        if (isRejection(error)) {
          mayHaveActed = error.followsUnknownOutcome ||= mayHaveActed;
        }
        if (!(error instanceof ApiError && error.code === 'superseded') || conflictCount === MAX_CONFLICT_COUNT) {
          throw error;
        }
      }
      await new Promise((resolve) => setTimeout(resolve, Math.random() * MAX_CONFLICT_DELAY_MILLIS));
    }
  }

  /** @param {string} path @param {object} [body] @param {Record<string, string>} [headers] */
  async #callApi(path, body, headers) {
    for (let attempt = 1; ; attempt++) {
      const origin = (this.#currentOrigin ??= await this.#selectOrigin());
      this.#checkPairing();
      try {
        return await sendRequest(`${origin}/v1${path}`, this.#token, body, { requiresQuorum: !body, headers });
      } catch (error) {
        if (isRejection(error)) {
          error.followsUnknownOutcome = attempt > 1;
          throw error;
        }
        this.#currentOrigin = null;
        if (attempt === MAX_ATTEMPT_COUNT) {
          throw error;
        }
      }
    }
  }

  /** The next request reads this region's identity again, because the pairing may have changed since. */
  #checkPairing() {
    if (arePairedWithOthers([...this.#regionViews.values()])) {
      this.#currentOrigin = null;
      throw new Error(
        'the two regions that answer are not paired with each other, so one has been replaced; open the console of a present node',
      );
    }
  }

  async #selectOrigin() {
    try {
      const origin = await this.#findReadyOrigin();
      /** @type {Schema<'RegionView'>} */
      const view = await sendRequest(`${origin}/v1/region`, this.#token);
      if (view.name !== this.region) {
        throw new Error(`${new URL(origin).host} belongs to region ${view.name}, expected ${this.region}`);
      }
      this.#regionViews.set(this.region, view);
      return origin;
    } catch (error) {
      this.#regionViews.delete(this.region);
      throw error;
    }
  }

  /** Probes all nodes at once, so that a silent region costs one timeout however many nodes it has. */
  async #findReadyOrigin() {
    /** @type {string[]} */
    const answeringOrigins = [];
    const probes = this.#origins.map(async (origin) => {
      const response = await probeNode(origin);
      answeringOrigins.push(origin);
      return (await response.json()).ready ? origin : Promise.reject(new Error(`${origin} is not ready`));
    });
    try {
      return await Promise.any(probes);
    } catch (cause) {
      if (answeringOrigins.length > 0) {
        // The error of this request says why the node is not ready.
        await sendRequest(`${answeringOrigins[0]}/v1/nodes`, this.#token, undefined, { requiresQuorum: true });
      }
      throw new Error(`no node of ${this.region} is reachable from this browser and ready`, { cause });
    }
  }
}
