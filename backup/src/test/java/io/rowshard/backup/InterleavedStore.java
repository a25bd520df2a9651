package io.rowshard.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.ObjLongConsumer;

/** A location in memory, whose commands take one step at a time in a seeded order. */
final class InterleavedStore {
  interface Command {
    void run(BackupRepository repository, LocationCall call) throws IOException;
  }

  final Map<String, byte[]> files = new TreeMap<>();

  /** Makes creations fail without effect, as S3's status 409 does during a concurrent request. */
  boolean hasCreationConflicts;

  /** Makes the request at which a command is killed take effect at a later step. */
  boolean delaysRequests;

  private final List<Runnable> delayedRequests = new ArrayList<>();
  private final List<CommandThread> threads = new ArrayList<>();
  private final Semaphore stepEnded = new Semaphore(0);

  /** Runs a command without interleaving. */
  void runCommand(Command command) throws IOException {
    LocationCall call = new LocationCall(() -> {});
    command.run(new BackupRepository(new Store(call, () -> {}), call), call);
  }

  void addCommand(Command command) {
    CommandThread thread = new CommandThread();
    threads.add(thread);
    new Thread(() -> thread.run(command)).start();
    stepEnded.acquireUninterruptibly();
  }

  /** Runs all commands to their end. Some pause for long, and some are killed. */
  void runCommands(Random random, Runnable invariant) {
    try {
      while (!threads.isEmpty()) {
        CommandThread thread = threads.get(random.nextInt(threads.size()));
        thread.isKilled = random.nextInt(40) == 0;
        for (int count = 1 + random.nextInt(1 << random.nextInt(7));
            count > 0 && !thread.hasEnded;
            count--) {
          runStep(thread);
          invariant.run();
        }
        threads.removeIf(each -> each.hasEnded);
        while (!delayedRequests.isEmpty() && (threads.isEmpty() || random.nextInt(30) == 0)) {
          delayedRequests.remove(random.nextInt(delayedRequests.size())).run();
          invariant.run();
        }
      }
    } finally {
      for (CommandThread thread : threads) {
        thread.isKilled = true;
        thread.permit.release();
      }
    }
  }

  /** Runs the command at {@code commandIndex} alone. */
  void runSteps(int commandIndex, int maxStepCount) {
    CommandThread thread = threads.get(commandIndex);
    for (int index = 0; index < maxStepCount && !thread.hasEnded; index++) {
      runStep(thread);
    }
  }

  private void runStep(CommandThread thread) {
    thread.permit.release();
    stepEnded.acquireUninterruptibly();
    if (thread.failure != null) {
      throw new AssertionError(thread.failure);
    }
  }

  private final class CommandThread {
    final Semaphore permit = new Semaphore(0);
    boolean isKilled;
    boolean hasEnded;
    Throwable failure;

    void run(Command command) {
      LocationCall call = new LocationCall(() -> {});
      try {
        awaitStep();
        command.run(new BackupRepository(new Store(call, this::awaitStep), call), call);
      } catch (CancellationException e) {
        // The command was killed.
      } catch (IOException | RuntimeException | AssertionError e) {
        failure = e;
      }
      hasEnded = true;
      stepEnded.release();
    }

    void awaitStep() {
      stepEnded.release();
      permit.acquireUninterruptibly();
      if (isKilled) {
        throw new CancellationException();
      }
    }
  }

  private final class Store implements ObjectStore {
    private final LocationCall call;
    private final Runnable beforeStep;

    Store(LocationCall call, Runnable beforeStep) {
      this.call = call;
      this.beforeStep = beforeStep;
    }

    @Override
    public void createDirectory(String directory) {}

    @Override
    public void writeObject(String name) throws IOException {
      byte[] content = call.getContent();
      awaitRequest(() -> files.put(name, content));
      files.put(name, content);
    }

    @Override
    public boolean createObject(String name) throws IOException {
      byte[] content = call.getContent();
      awaitRequest(() -> files.putIfAbsent(name, content));
      return !hasCreationConflicts && files.putIfAbsent(name, content) == null;
    }

    private void awaitRequest(Runnable delayedEffect) {
      try {
        beforeStep.run();
      } catch (CancellationException e) {
        if (delaysRequests) {
          delayedRequests.add(delayedEffect);
        }
        throw e;
      }
    }

    @Override
    public byte[] readObject(String name, int maxBytes) throws IOException {
      beforeStep.run();
      if (name.length() - name.lastIndexOf('/') - 1 > 255) {
        throw new IOException("File name too long");
      }
      return files.get(name);
    }

    /** Omits every file that a real listing could omit. */
    @Override
    public void listObjects(String directory, ObjLongConsumer<String> visitor) {
      beforeStep.run();
      List<String> names = List.copyOf(files.keySet());
      beforeStep.run();
      for (String name : names) {
        if (name.startsWith(directory + "/") && files.containsKey(name)) {
          visitor.accept(name, files.get(name).length);
        }
      }
    }

    @Override
    public void deleteObjects(List<String> names) {
      for (String name : names) {
        awaitRequest(() -> names.forEach(files::remove));
        files.remove(name);
      }
    }

    @Override
    public String describeObject(String name) {
      return name;
    }

    @Override
    public void close() {}
  }
}
