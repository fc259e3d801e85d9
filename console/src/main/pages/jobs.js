import { h } from 'preact';
import { useRegionPolls } from '../api/hooks.js';
import { JobTable } from '../components/job-tables.js';
import { Page } from '../components/page.js';
import { mergeJobLists } from '../model/jobs.js';

/** @param {import('../app.js').PageProps} props */
export function JobsPage({ session }) {
  const polls = useRegionPolls(session, (client) => client.listJobs());
  return h(Page, { title: 'Jobs', polls }, h(JobTable, { jobs: mergeJobLists(polls), polls }));
}
