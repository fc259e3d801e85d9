import { Fragment, h } from 'preact';
import { useMemo } from 'preact/hooks';
import { useRegionPolls } from './api/hooks.js';
import { closeSession } from './api/session.js';
import { useChoices } from './model/choices.js';
import { isSplit, mergeFleet } from './model/fleet.js';
import { formatNumber } from './model/format.js';
import { AuditPage } from './pages/audit.js';
import { BackupPage } from './pages/backup.js';
import { BackupsPage } from './pages/backups.js';
import { GroupPage } from './pages/group.js';
import { GroupsPage } from './pages/groups.js';
import { JobPage } from './pages/job.js';
import { JobsPage } from './pages/jobs.js';
import { NodesPage } from './pages/nodes.js';
import { OverviewPage } from './pages/overview.js';
import { ReviewPage } from './pages/review.js';
import { SplitPage } from './pages/split.js';
import { formatLink, useRoute } from './routes.js';

/**
 * @typedef {object} PageProps
 * @property {import('./api/session.js').Session} session
 * @property {import('./model/fleet.js').Fleet} fleet
 * @property {import('./model/choices.js').Choices} choices
 * @property {import('./routes.js').Route} route
 */

/** @typedef {import('preact').FunctionComponent<PageProps>} PageComponent */

/** @type {{name: string, title: string, page: PageComponent, itemPage?: PageComponent}[]} */
const SECTIONS = [
  { name: 'overview', title: 'Overview', page: OverviewPage },
  { name: 'split', title: 'Split-brain', page: SplitPage, itemPage: ReviewPage },
  { name: 'groups', title: 'Groups', page: GroupsPage, itemPage: GroupPage },
  { name: 'jobs', title: 'Jobs', page: JobsPage, itemPage: JobPage },
  { name: 'backups', title: 'Backups', page: BackupsPage, itemPage: BackupPage },
  { name: 'nodes', title: 'Nodes', page: NodesPage },
  { name: 'audit', title: 'Audit', page: AuditPage },
];

/** @param {Pick<PageProps, 'session'>} props */
export function App({ session }) {
  const route = useRoute();
  const choices = useChoices();
  const polls = useRegionPolls(session, (client) => client.listGroups());
  const fleet = useMemo(() => mergeFleet(polls), [polls]);
  const section = SECTIONS.find(({ name }) => name === route.section) ?? SECTIONS[0];
  const splitCount = fleet.groups.filter(isSplit).length;
  const links = SECTIONS.map(({ name, title }) =>
    h(
      'a',
      { href: formatLink(name), 'aria-current': name === section.name ? 'page' : undefined },
      title,
      name === 'split' && splitCount > 0 && h('span', { class: 'count' }, formatNumber(splitCount)),
    ),
  );
  return h(
    Fragment,
    null,
    h(
      'header',
      { class: 'top-bar' },
      h('span', { class: 'brand' }, h('img', { src: '/console/icon.svg', alt: '' }), 'Custody'),
      h('nav', { 'aria-label': 'Sections' }, links),
      h('span', { class: 'muted' }, formatCaller(session.caller)),
      h('button', { onClick: closeSession }, 'Sign out'),
    ),
    h((route.id && section.itemPage) || section.page, { key: route.navigationCount, session, fleet, choices, route }),
  );
}

/** @param {{name: string, role: string, groups: string[]}} caller */
function formatCaller({ name, role, groups }) {
  return `${name} · ${role}${groups.includes('*') ? '' : ` of ${groups.join(', ')}`}`;
}
