import { useState } from 'preact/hooks';
import { canChooseSurvivor, createPlanRow, findDecision, findDecisionAfterTakeover } from './plan.js';

/** @import { Group } from './fleet.js' */
/** @import { Decision } from './plan.js' */
/** @typedef {ReturnType<typeof useChoices>} Choices */

/**
 * `appliedFork` is the survivor's fork snapshot when the choice was last applied, and `takeoverEpoch` the epoch that
 * its takeover was to issue.
 * @typedef {Schema<'PlanRow'> & {appliedFork?: string | null, takeoverEpoch?: number | null}} Choice
 */

const CHOICES_KEY = 'choices';
const UNSUBMITTED_PLAN_KEY = 'unsubmitted-plan';

/** The operator's choices of survivor. They are kept in the tab's storage, so that a reload does not lose them. */
export function useChoices() {
  const [choicesByGroup, setChoicesByGroup] = useState(
    () => /** @type {Map<string, Choice>} */ (new Map(JSON.parse(sessionStorage.getItem(CHOICES_KEY) ?? '[]'))),
  );

  /** @param {Choice[]} addedChoices @param {Group[]} clearedGroups */
  function saveChoices(addedChoices, clearedGroups = []) {
    const updated = new Map(choicesByGroup);
    addedChoices.forEach((choice) => updated.set(choice.group, choice));
    clearedGroups.forEach((group) => updated.delete(group.name));
    sessionStorage.setItem(CHOICES_KEY, JSON.stringify([...updated]));
    setChoicesByGroup(updated);
  }

  return {
    saveChoices,

    /** @param {Group} group */
    findDecision(group) {
      const choice = choicesByGroup.get(group.name);
      if (!choice) {
        return null;
      }
      const { appliedFork, takeoverEpoch, ...row } = choice;
      return (
        findDecision(group, row) ??
        (appliedFork && takeoverEpoch ? findDecisionAfterTakeover(group, row, appliedFork, takeoverEpoch) : null)
      );
    },

    /** @param {Group[]} groups @param {string} keep */
    chooseSurvivor: (groups, keep) =>
      saveChoices(groups.filter(canChooseSurvivor).map((group) => createPlanRow(group, keep))),

    /** @param {Group[]} groups */
    clearChoices: (groups) => saveChoices([], groups),

    /**
     * Records the plan before it is submitted, because a reload can leave it in one region only.
     * @param {Decision[]} decisions @param {Map<string, number | null>} takeoverEpochs by group name
     * @param {() => Promise<unknown>} submitJobs
     */
    async applyChoices(decisions, takeoverEpochs, submitJobs) {
      saveChoices(
        decisions.map(({ row, survivor }) => ({
          ...row,
          appliedFork: survivor.fork_snapshot,
          takeoverEpoch: takeoverEpochs.get(row.group),
        })),
      );
      sessionStorage.setItem(UNSUBMITTED_PLAN_KEY, 'true');
      await submitJobs();
      sessionStorage.removeItem(UNSUBMITTED_PLAN_KEY);
    },

    /** Counts the groups of a plan whose submission has not ended. @param {Group[]} splitGroups */
    countUnsubmitted(splitGroups) {
      return sessionStorage.getItem(UNSUBMITTED_PLAN_KEY)
        ? splitGroups.filter((group) => choicesByGroup.get(group.name)?.appliedFork && this.findDecision(group)).length
        : 0;
    },
  };
}
