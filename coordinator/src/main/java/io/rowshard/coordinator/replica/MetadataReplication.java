package io.rowshard.coordinator.replica;

import io.rowshard.coordinator.metadata.GroupCommitter;
import io.rowshard.coordinator.metadata.Metadata;
import io.rowshard.coordinator.metadata.MetadataStore;
import io.rowshard.runtime.Address;
import java.util.List;
import java.util.function.Supplier;

/** Verifies that every coordinator has the metadata on its disk. */
public record MetadataReplication(
    List<Address> coordinators,
    MetadataStore.Term term,
    Metadata metadata,
    GroupCommitter committer) {
  /**
   * Returns a query for the coordinators that have synced no batch that committed after this call.
   * While there are any, the query also causes such a batch.
   */
  Supplier<List<Address>> startCheck() {
    long startVersion = committer.getCommittedVersion();
    return () -> {
      List<Integer> laggingIndexes = term.listLaggingMembers(startVersion);
      if (!laggingIndexes.isEmpty()) {
        metadata.forceWrite();
      }
      return laggingIndexes.stream().map(coordinators::get).toList();
    };
  }
}
