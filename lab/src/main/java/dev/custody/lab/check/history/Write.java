package dev.custody.lab.check.history;

/**
 * One NBD write. IDs rise with time within a group.
 *
 * @param cells its value is {@code id}, or {@link CellRun#ZERO} for a request to write zeroes
 * @param acknowledged if false, the write may or may not have taken effect
 */
public record Write(int id, CellRun cells, Interval time, boolean acknowledged) {}
