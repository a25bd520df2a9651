package io.rowshard.storage.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.rowshard.protocol.proto.FileInfo;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.EntryKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * A file with the Bloom filters of one namespace of several runs, rearranged so that one read tests
 * a key against all of them. Only the process that wrote it knows its layout, and losing it loses
 * no data. Methods that do no I/O are thread-safe.
 */
public final class CombinedFilter {
  /** One page, with the requests that need it. */
  record Page(FilterGroup group, long offset, List<CellRequest> requests) {
    long getEndOffset() {
      return offset + group.getSectionBytes();
    }
  }

  private final RunContext context;
  private final FileInfo file;
  private final List<Run> runs;
  private final List<FilterGroup> groups;
  private volatile boolean hasFailed;

  CombinedFilter(RunContext context, FileInfo file, List<Run> runs, List<FilterGroup> groups) {
    this.context = context;
    this.file = file;
    this.runs = runs;
    this.groups = groups;
  }

  public FileInfo getFile() {
    return file;
  }

  /** Returns the index of {@code run} in {@link CellRequest#candidateRuns}, or -1. */
  int findRunIndex(Run run) {
    return runs.indexOf(run);
  }

  public boolean covers(Run run) {
    return runs.contains(run);
  }

  /** Returns whether a page could not be read. */
  public boolean hasFailed() {
    return hasFailed;
  }

  void markFailed() {
    hasFailed = true;
  }

  /**
   * Returns the pages for the ascending {@code requests}, as spans of adjacent pages of up to about
   * {@code maxSpanBytes}. Requests beyond the last key of all runs need no page, and are answered.
   */
  List<List<Page>> findPages(List<CellRequest> requests, int maxSpanBytes) {
    NavigableMap<Long, Page> pages = new TreeMap<>();
    int groupIndex = 0;
    for (CellRequest request : requests) {
      while (groupIndex < groups.size()
          && groups.get(groupIndex).getLastKey().compare(request.getKeyBytes()) < 0) {
        groupIndex++;
      }
      if (groupIndex == groups.size()) {
        request.candidateRuns = new BitSet();
        continue;
      }
      FilterGroup group = groups.get(groupIndex);
      pages
          .computeIfAbsent(
              group.getSectionOffset(request.id.key()),
              offset -> new Page(group, offset, new ArrayList<>()))
          .requests
          .add(request);
    }
    List<List<Page>> spans = new ArrayList<>();
    List<Page> span = new ArrayList<>();
    for (Page page : pages.values()) {
      if (span.isEmpty()
          || span.get(span.size() - 1).getEndOffset() != page.offset
          || page.getEndOffset() - span.get(0).offset > maxSpanBytes) {
        span = new ArrayList<>();
        spans.add(span);
      }
      span.add(page);
    }
    return spans;
  }

  /**
   * Reads one page, and returns whether each run may have {@code key}. That holds for all runs that
   * this does not cover, and for every run if the read fails.
   */
  public CompletableFuture<Predicate<Run>> findCandidateRuns(EntryKey key) {
    CellRequest request = new CellRequest(CellId.forWholeVersion(key));
    Predicate<Run> isCandidate = run -> request.isCandidateRun(findRunIndex(run));
    List<List<Page>> spans = findPages(List.of(request), 0);
    if (spans.isEmpty()) {
      return completedFuture(isCandidate);
    }
    CompletableFuture<Predicate<Run>> result = new CompletableFuture<>();
    ByteBuilder bytes = new ByteBuilder();
    context
        .loop()
        .observe(
            readPages(spans.get(0), bytes)
                .thenCompose(
                    unused -> Futures.callNow(() -> testRequests(spans.get(0), bytes.getArray()))),
            pageCount -> result.complete(isCandidate),
            failure -> {
              markFailed();
              result.complete(run -> true);
            });
    return result;
  }

  static int getLength(List<Page> span) {
    return (int) (span.get(span.size() - 1).getEndOffset() - span.get(0).offset);
  }

  CompletableFuture<Void> readPages(List<Page> span, ByteBuilder target) {
    return context.read(file, span.get(0).offset, getLength(span), Priority.FOREGROUND, target);
  }

  /** Sets the candidate runs of the requests of {@code span}. Returns the number of pages. */
  static int testRequests(List<Page> span, byte[] sections) throws IOException {
    for (Page page : span) {
      int offset = (int) (page.offset - span.get(0).offset);
      byte[] blocks = Sections.decode(sections, offset, page.group.getSectionBytes());
      for (CellRequest request : page.requests) {
        request.candidateRuns = page.group.findCandidateRuns(request.id.key(), blocks);
      }
    }
    return span.size();
  }
}
