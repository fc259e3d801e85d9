import { useState } from 'preact/hooks';
import { canChooseSurvivor, createPlanRow, findDecision } from './plan.js';

/** @import { Group } from './fleet.js' */
/** @typedef {ReturnType<typeof useChoices>} Choices */

const STORAGE_KEY = 'choices';

/** The operator's choices of survivor. They are kept in the tab's storage, so that a reload does not lose them. */
export function useChoices() {
  const [rowsByGroup, setRowsByGroup] = useState(
    () =>
      /** @type {Map<string, Schema<'PlanRow'>>} */ (new Map(JSON.parse(sessionStorage.getItem(STORAGE_KEY) ?? '[]'))),
  );
  return {
    /** @param {Group} group */
    findDecision: (group) => findDecision(group, rowsByGroup.get(group.name)),

    /** @param {Group[]} groups @param {string | null} keep null clears the choice */
    chooseSurvivor(groups, keep) {
      const updated = new Map(rowsByGroup);
      for (const group of groups) {
        if (keep === null) {
          updated.delete(group.name);
        } else if (canChooseSurvivor(group)) {
          updated.set(group.name, createPlanRow(group, keep));
        }
      }
      setRowsByGroup(updated);
      sessionStorage.setItem(STORAGE_KEY, JSON.stringify([...updated]));
    },
  };
}
