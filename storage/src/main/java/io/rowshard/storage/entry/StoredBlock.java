package io.rowshard.storage.entry;

/**
 * A block of a run, valid until its source advances past it.
 *
 * @param section the block as it is in the file
 * @param entries the same after decompression
 */
public record StoredBlock(Slice section, Slice entries, Slice lastKey) {}
