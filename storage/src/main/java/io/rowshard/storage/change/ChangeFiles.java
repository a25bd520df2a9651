package io.rowshard.storage.change;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.rowshard.protocol.cluster.ChangeFile;
import io.rowshard.runtime.EventLoop;
import io.rowshard.segment.RunFiles;
import io.rowshard.segment.RunFiles.Priority;
import io.rowshard.segment.RunFiles.WriteClass;
import io.rowshard.storage.ChangeRead;
import io.rowshard.storage.entry.ByteBuilder;
import io.rowshard.storage.entry.Slice;
import io.rowshard.storage.memtable.ChangeJournal;
import io.rowshard.storage.run.Codec;
import io.rowshard.storage.run.Sections;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Reads and writes change files. One holds compressed blocks of changes in ascending order of
 * position, and a {@link BlockIndex}. Confined to the event loop.
 */
public final class ChangeFiles {
  /** A reader that is slightly behind a flush reads and decompresses one block. */
  private static final int BLOCK_BYTES = 64 << 10;

  private final EventLoop loop;
  private final RunFiles files;
  private final ByteBufAllocator allocator;
  private final int chunkBytes;

  public ChangeFiles(EventLoop loop, RunFiles files, ByteBufAllocator allocator, int chunkBytes) {
    this.loop = loop;
    this.files = files;
    this.allocator = allocator;
    this.chunkBytes = chunkBytes;
  }

  /** Advances {@code read} by at least one block of {@code file}, which must end above it. */
  public CompletableFuture<Void> readChanges(ChangeFile file, ChangeRead read, Priority priority) {
    return readIndex(file, priority).thenCompose(index -> readBlocks(file, index, read, priority));
  }

  private CompletableFuture<Void> readBlocks(
      ChangeFile file, BlockIndex index, ChangeRead read, Priority priority) {
    int firstBlock = index.findBlockAfter(read.getPosition());
    long offset = index.getOffset(firstBlock);
    int endBlock = firstBlock + 1;
    while (endBlock < index.getBlockCount()
        && (long) (endBlock - firstBlock) * BLOCK_BYTES < read.getRemainingBytes()
        && index.getOffset(endBlock + 1) - offset <= read.getRemainingBytes()) {
      endBlock++;
    }
    return files
        .read(file.file(), offset, (int) (index.getOffset(endBlock) - offset), priority)
        .thenCompose(
            buffer ->
                loop.submit(
                    EventLoop.Pool.READ,
                    () -> {
                      decodeBlocks(takeBytes(buffer), index, firstBlock, read);
                      return null;
                    }));
  }

  private static void decodeBlocks(byte[] bytes, BlockIndex index, int firstBlock, ChangeRead read)
      throws IOException {
    long startPosition = read.getPosition();
    for (int block = firstBlock, offset = 0; offset < bytes.length && !read.isDone(); block++) {
      read.readBlock(Sections.decode(bytes, offset, index.getLength(block)));
      offset += index.getLength(block);
    }
    if (read.getPosition() == startPosition) {
      throw new IOException(
          "block %d has no change above position=%d".formatted(firstBlock, startPosition));
    }
  }

  private CompletableFuture<BlockIndex> readIndex(ChangeFile file, Priority priority) {
    return files
        .read(file.file(), file.file().getLength() - file.indexBytes(), file.indexBytes(), priority)
        .thenApply(
            buffer -> {
              try {
                return BlockIndex.parse(takeBytes(buffer), file);
              } catch (IOException e) {
                throw new CompletionException(e);
              }
            });
  }

  private static byte[] takeBytes(ByteBuf buffer) {
    try {
      return ByteBufUtil.getBytes(buffer);
    } finally {
      buffer.release();
    }
  }

  /** Starts to write {@code journal}, whose memtable must stay frozen until the job has ended. */
  public Job writeJournal(ChangeJournal journal, long timeMillis, WriteClass writeClass) {
    JournalJob job = new JournalJob(journal, timeMillis, writeClass);
    job.writeChunk();
    return job;
  }

  /** Starts to copy the blocks of consecutive {@code inputs} to one file. */
  public Job concatenateFiles(List<ChangeFile> inputs, WriteClass writeClass) {
    CopyJob job = new CopyJob(inputs, writeClass);
    job.copyInput(0);
    return job;
  }

  /** Starts {@code move}, which copies the bytes of {@code input}. */
  public Job moveFile(ChangeFile input, RunFiles.ShardRepair move) {
    Job job = new Job(move::close);
    job.continueWith(
        move.start(),
        copy ->
            job.completeJob(
                new ChangeFile(
                    copy, input.lastPosition(), input.timeMillis(), input.indexBytes())));
    return job;
  }

  /** The writing of one file. */
  public class Job {
    private final Runnable closer;
    private final CompletableFuture<ChangeFile> result = new CompletableFuture<>();
    private boolean isCancelled;

    Job(Runnable closer) {
      this.closer = closer;
    }

    /** Completes after the job's last use of its sources. */
    public CompletableFuture<ChangeFile> getResult() {
      return result;
    }

    /** Makes the job fail when its current step ends. */
    public void cancel() {
      isCancelled = true;
    }

    /** Must follow the result once: see {@link RunFiles.Writer#close}. */
    public void close() {
      closer.run();
    }

    <T> void continueWith(CompletableFuture<T> step, Consumer<T> next) {
      loop.observe(
          step,
          value -> {
            if (isCancelled) {
              result.completeExceptionally(new IOException("the change file is no longer needed"));
            } else {
              next.accept(value);
            }
          },
          result::completeExceptionally);
    }

    void completeJob(ChangeFile file) {
      result.complete(file);
    }
  }

  /** Writes blocks, followed by their index. */
  private abstract class BlockJob extends Job {
    final BlockIndex index = new BlockIndex();
    private final RunFiles.Writer writer;
    private final long timeMillis;

    BlockJob(long timeMillis, WriteClass writeClass) {
      this(timeMillis, files.createWriter(writeClass));
    }

    private BlockJob(long timeMillis, RunFiles.Writer writer) {
      super(writer::close);
      this.timeMillis = timeMillis;
      this.writer = writer;
    }

    CompletableFuture<Void> appendChunk(ByteBuf chunk) {
      return writer.append(chunk);
    }

    /** Appends the index to {@code lastChunk}, and completes the result. */
    CompletableFuture<ChangeFile> finishFile(ByteBuf lastChunk) {
      byte[] section = index.encodeSection();
      return writer
          .finish(lastChunk.writeBytes(section))
          .thenApply(
              file -> new ChangeFile(file, index.getLastPosition(), timeMillis, section.length));
    }
  }

  private final class JournalJob extends BlockJob {
    private final ChangeJournal journal;
    private int nextIndex;

    JournalJob(ChangeJournal journal, long timeMillis, WriteClass writeClass) {
      super(timeMillis, writeClass);
      this.journal = journal;
    }

    void writeChunk() {
      loop.observe(
          loop.submit(EventLoop.Pool.FLUSH, this::encodeChunk),
          chunk -> {
            if (nextIndex < journal.getChangeCount()) {
              continueWith(appendChunk(chunk), unused -> writeChunk());
            } else {
              continueWith(finishFile(chunk), this::completeJob);
            }
          });
    }

    private ByteBuf encodeChunk() {
      ByteBuf chunk = allocator.ioBuffer(chunkBytes);
      ByteBuilder block = new ByteBuilder();
      ByteBuilder section = new ByteBuilder();
      Slice view = new Slice();
      do {
        block.clear();
        for (;
            nextIndex < journal.getChangeCount() && block.getLength() < BLOCK_BYTES;
            nextIndex++) {
          journal.appendChange(
              nextIndex, journal.sliceRowKey(nextIndex, view), /* includesKey= */ true, block);
        }
        Sections.encode(block.slice(0, view), Codec.LZ4, section);
        chunk.writeBytes(section.getArray(), 0, section.getLength());
        index.addBlock(journal.getPosition(nextIndex - 1), section.getLength());
      } while (nextIndex < journal.getChangeCount()
          && chunk.readableBytes() + 2 * BLOCK_BYTES < chunkBytes);
      return chunk;
    }
  }

  private final class CopyJob extends BlockJob {
    private final List<ChangeFile> inputs;
    private final Priority priority;

    CopyJob(List<ChangeFile> inputs, WriteClass writeClass) {
      super(inputs.get(inputs.size() - 1).timeMillis(), writeClass);
      this.inputs = inputs;
      priority = writeClass == WriteClass.REPAIR ? Priority.REPAIR : Priority.BACKGROUND;
    }

    void copyInput(int inputIndex) {
      if (inputIndex == inputs.size()) {
        continueWith(finishFile(allocator.ioBuffer()), this::completeJob);
        return;
      }
      continueWith(
          readIndex(inputs.get(inputIndex), priority),
          inputBlocks -> {
            index.addBlocks(inputBlocks);
            copyChunk(inputIndex, 0, inputBlocks.getEndOffset());
          });
    }

    private void copyChunk(int inputIndex, long offset, long endOffset) {
      if (offset == endOffset) {
        copyInput(inputIndex + 1);
        return;
      }
      int length = (int) Math.min(chunkBytes, endOffset - offset);
      continueWith(
          files
              .read(inputs.get(inputIndex).file(), offset, length, priority)
              .thenCompose(this::appendChunk),
          unused -> copyChunk(inputIndex, offset + length, endOffset));
    }
  }
}
