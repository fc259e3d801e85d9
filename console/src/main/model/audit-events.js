const JOB_ACTIONS = ['submit_job', 'cancel_job', 'set_job_priority'];
/** An apply is no job. */
export const APPLY_ACTIONS = ['create', 'change_spec', 'apply_groups'];
const OMITTED_TOP_LEVEL_KEYS = ['request_id', 'attempt'];

/** For these flags, false is the same as an absent field. */
const DEFAULT_FALSE_KEYS = [
  ...['force', 'dry_run', 'split', 'all', 'empty', 'reset', 'replace', 'accept_data_loss'],
  ...[
    'start_servers',
    'require_peer_copy',
    'purge',
    'quiesce',
    'all_copies',
    'backup_in_peer',
    'allow_unreachable_peer',
  ],
];

// The trail cuts a long body at any character, so it is read token by token. A string at the cut is skipped.
const JSON_TOKEN = /("(?:[^"\\]|\\.)*")(?!\.{3}$)(:?)|(-?[\d.]*\d|true|false)|([{}])|".*$/gs;

/** Returns the request ID of the job that an event belongs to, or null if it has none. @param {Schema<'AuditEvent'>} event */
export function findJobId({ group, action, outcome, request_id: requestId }) {
  const hasJob =
    group === null
      ? JOB_ACTIONS.includes(action) && ['accepted', 'done'].includes(outcome)
      : requestId !== '' && !requestId.startsWith('automatic/') && !APPLY_ACTIONS.includes(action);
  // A step of a job appends its name after a slash, which no job's own ID contains.
  return hasJob ? requestId.split('/')[0] : null;
}

/** Turns a request's JSON body into its target and `key: values` pairs, without the unset fields. @param {Schema<'AuditEvent'>} event */
export function summarizeDetail({ group, detail }) {
  const bodyIndex = detail.indexOf(' {');
  if (group !== null || bodyIndex < 0) {
    return detail;
  }
  /** @type {{key: string, isOmitted: boolean, values: string[]}[]} */
  const fields = [];
  let depth = 0;
  for (const [, string, colon, literal, brace] of detail.slice(bodyIndex).matchAll(JSON_TOKEN)) {
    const field = fields.at(-1);
    if (brace) {
      depth += brace === '{' ? 1 : -1;
    } else if (colon) {
      const key = JSON.parse(string);
      fields.push({ key, isOmitted: depth === 1 && OMITTED_TOP_LEVEL_KEYS.includes(key), values: [] });
    } else if (field && (string || literal) && !(literal === 'false' && DEFAULT_FALSE_KEYS.includes(field.key))) {
      field.values.push(literal ?? JSON.parse(string));
    }
  }
  const pairs = fields
    .filter(({ isOmitted, values }) => values.length > 0 && !isOmitted)
    .map(({ key, values }) => `${key}: ${values.join(', ')}`);
  // A path with further segments names the group, server, node or job on which the request acts.
  const path = detail.slice(0, bodyIndex).replace(/^\/v1\//, '');
  const target = path.split('?')[0].split('/').length > 2 ? [path] : [];
  return [...target, ...pairs].join(' · ') + (detail.endsWith('}') ? '' : ' …');
}
