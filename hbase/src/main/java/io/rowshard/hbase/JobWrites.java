package io.rowshard.hbase;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hbase.client.Mutation;

/** Converts one mutator's writes for a job that relies on HBase's versions or delete markers. */
interface JobWrites {
  /** Returns the conversion for the job of {@code configuration}, which is usually the identity. */
  static JobWrites createForJob(Configuration configuration) {
    if (SyncTableWrites.isSyncTableJob(configuration)) {
      return new SyncTableWrites();
    }
    return ImportWrites.isImportJob(configuration)
        ? new ImportWrites()
        : mutation -> List.of(List.of(mutation));
  }

  /** Returns the steps of each atomic write that {@code mutation} needs. It may need none. */
  List<List<Mutation>> splitMutation(Mutation mutation) throws IOException;
}
