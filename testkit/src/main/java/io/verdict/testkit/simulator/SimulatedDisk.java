package io.verdict.testkit.simulator;

import io.verdict.runtime.Disk;
import io.verdict.testkit.simulator.DirectoryJournal.Entry;
import io.verdict.testkit.simulator.DirectoryJournal.Update;
import io.verdict.testkit.simulator.Inode.Directory;
import io.verdict.testkit.simulator.Inode.RegularFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory disk that outlives processes. A crash keeps any subset of the unsynced 512-byte
 * sectors and directory changes. Syncing a file does not sync its directory entry.
 */
public final class SimulatedDisk implements Disk {
  private static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private final Simulator simulator;
  private Directory root = new Directory();
  private DirectoryJournal journal = new DirectoryJournal();
  private @Nullable SimulatedProcess owner;
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long stallEndNanos;
  private final Map<DiskOperation, Long> stallEndNanosByOperation =
      new EnumMap<>(DiskOperation.class);
  private boolean nextSyncFails;
  private long operationCount;
  private long readCount;
  private long syncCount;
  private long faultOperationIndex = -1;
  private Runnable fault = () -> {};

  /** Changes whenever the contents are replaced, which invalidates the open files. */
  private int generation;

  public SimulatedDisk(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Simulates a power loss, which also kills the attached process. */
  public void crash() {
    if (owner != null && owner.isAlive()) {
      owner.losePower();
    } else {
      discardUnsyncedChanges();
    }
  }

  /**
   * Lets {@code allowedCount} more modifying operations succeed. The next one calls {@link #crash}
   * and throws {@link SimulatedCrash} instead of taking effect.
   */
  public void crashAfterOperations(int allowedCount) {
    failAfterOperations(allowedCount, this::crash);
  }

  /** Like {@link #crashAfterOperations}, but runs {@code fault}, such as {@code process::kill}. */
  public void failAfterOperations(int allowedCount, Runnable fault) {
    this.faultOperationIndex = operationCount + allowedCount;
    this.fault = fault;
  }

  /** Delays the worker tasks of the attached process until {@code duration} from now. */
  public void stallFor(Duration duration) {
    stallEndNanos = Math.max(stallEndNanos, simulator.getNowNanos() + duration.toNanos());
  }

  /** Blocks each worker task that performs {@code operation} until {@code duration} from now. */
  public void stallOperation(DiskOperation operation, Duration duration) {
    stallEndNanosByOperation.put(operation, simulator.getNowNanos() + duration.toNanos());
  }

  /** Makes the next file sync throw. As on Linux, repeating it does not persist the lost writes. */
  public void failNextSync() {
    nextSyncFails = true;
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Sets the capacity to the used bytes plus {@code usableBytes}. */
  public void limitUsableBytes(long usableBytes) {
    capacityBytes = root.getUsedBytes() + usableBytes;
  }

  /** Ends a stall, cancels pending faults and restores the default capacity. */
  public void clearFaults() {
    stallEndNanos = 0;
    stallEndNanosByOperation.clear();
    nextSyncFails = false;
    faultOperationIndex = -1;
    capacityBytes = DEFAULT_CAPACITY_BYTES;
  }

  /** Inverts the byte at {@code position} of the file at {@code path}. */
  public void corruptByte(String path, long position) {
    if (!(findInode(path) instanceof RegularFile file) || position >= file.getUsedBytes()) {
      throw new IllegalArgumentException("File " + path + " has no byte at position " + position);
    }
    file.invertByte(position);
  }

  /** Returns a backup of the visible contents. */
  public SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk(simulator);
    copy.restoreFrom(this);
    return copy;
  }

  /** Returns a disk whose root is a copy of {@code directory}. */
  public SimulatedDisk copyDirectory(String directory) throws IOException {
    if (!(findInode(directory) instanceof Directory inode)) {
      throw new NoSuchFileException(directory);
    }
    SimulatedDisk copy = new SimulatedDisk(simulator);
    copy.root = inode.createCopy();
    return copy;
  }

  public void restoreFrom(SimulatedDisk backup) {
    root = backup.root.createCopy();
    journal = new DirectoryJournal();
    generation++;
  }

  public void eraseContents() {
    restoreFrom(new SimulatedDisk(simulator));
  }

  /** Returns the paths of all files, sorted within each directory. */
  public List<String> listFiles() {
    List<String> paths = new ArrayList<>();
    collectFiles(root, "", paths);
    return paths;
  }

  /** Returns the number of modifying operations so far, including syncs. */
  public long getOperationCount() {
    return operationCount;
  }

  public long getReadCount() {
    return readCount;
  }

  public long getSyncCount() {
    return syncCount;
  }

  @Override
  public File openFile(String path) throws IOException {
    Inode inode = findInode(path);
    if (inode == null) {
      beginOperation(DiskOperation.DIRECTORY_CHANGE);
      inode = new RegularFile();
      journal.applyChange(new Update(resolveEntry(path, true), inode));
    }
    if (!(inode instanceof RegularFile file)) {
      throw new FileSystemException(path, null, "Is a directory");
    }
    return new OpenFile(file);
  }

  @Override
  public boolean exists(String path) {
    return findInode(path) != null;
  }

  @Override
  public List<String> listDirectory(String directory) {
    return findInode(directory) instanceof Directory inode
        ? List.copyOf(inode.entries.keySet())
        : List.of();
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    beginOperation(DiskOperation.DIRECTORY_CHANGE);
    Entry source = resolveEntry(sourcePath, false);
    Inode inode = source.findInode();
    if (inode == null) {
      throw new NoSuchFileException(sourcePath);
    }
    Entry target = resolveEntry(targetPath, true);
    if (target.findInode() instanceof Directory directory && !directory.entries.isEmpty()) {
      throw new FileSystemException(sourcePath, targetPath, "Directory not empty");
    }
    journal.applyChange(new Update(source, null), new Update(target, inode));
  }

  @Override
  public void createLink(String sourcePath, String linkPath) throws IOException {
    beginOperation(DiskOperation.DIRECTORY_CHANGE);
    if (!(findInode(sourcePath) instanceof RegularFile file)) {
      throw new NoSuchFileException(sourcePath);
    }
    if (exists(linkPath)) {
      throw new FileAlreadyExistsException(linkPath);
    }
    journal.applyChange(new Update(resolveEntry(linkPath, true), file));
  }

  @Override
  public void delete(String path) throws IOException {
    for (String name : listDirectory(path)) {
      delete(path + "/" + name);
    }
    if (exists(path)) {
      beginOperation(DiskOperation.DIRECTORY_CHANGE);
      journal.applyChange(new Update(resolveEntry(path, false), null));
    }
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    beginOperation(DiskOperation.SYNC);
    if (!(findInode(directory) instanceof Directory inode)) {
      throw new NoSuchFileException(directory);
    }
    journal.syncDirectory(inode);
    chargeSync();
  }

  @Override
  public long getUsableBytes() {
    return Math.max(0, capacityBytes - root.getUsedBytes());
  }

  void setOwner(SimulatedProcess owner) {
    this.owner = owner;
  }

  long getRemainingStallNanos() {
    return Math.max(0, stallEndNanos - simulator.getNowNanos());
  }

  boolean isStalled(DiskOperation operation) {
    return stallEndNanosByOperation.getOrDefault(operation, 0L) > simulator.getNowNanos();
  }

  boolean hasStalledOperation() {
    return !stallEndNanosByOperation.isEmpty()
        && stallEndNanosByOperation.keySet().stream().anyMatch(this::isStalled);
  }

  void discardUnsyncedChanges() {
    journal.persistRandomChanges(simulator.getRandom());
    root.recoverFromCrash(simulator.getRandom());
    generation++;
  }

  private void chargeSync() {
    if (simulator.currentThread != null) {
      simulator.currentThread.addSync();
    }
  }

  private void beginOperation(DiskOperation operation) {
    simulator.chargeThread(0, Costs.FILE_OPERATION_NANOS);
    SuspendableTask.awaitOperation(operation);
    // The finally blocks of a crashed task still run, and must have no effect.
    if (simulator.currentProcess != null && !simulator.currentProcess.isAlive()) {
      throw new SimulatedCrash();
    }
    if (operationCount++ == faultOperationIndex) {
      fault.run();
      throw new SimulatedCrash();
    }
  }

  private @Nullable Inode findInode(String path) {
    Inode inode = root;
    for (String name : path.split("/", -1)) {
      if (!name.isEmpty()) {
        inode = inode instanceof Directory directory ? directory.entries.get(name) : null;
      }
    }
    return inode;
  }

  private Entry resolveEntry(String path, boolean createParents) throws IOException {
    int slashIndex = path.lastIndexOf('/');
    String parentPath = path.substring(0, Math.max(slashIndex, 0));
    if (createParents && !exists(parentPath)) {
      journal.applyChange(new Update(resolveEntry(parentPath, true), new Directory()));
    }
    if (!(findInode(parentPath) instanceof Directory parent)) {
      throw new NoSuchFileException(path);
    }
    return new Entry(parent, path.substring(slashIndex + 1));
  }

  private static void collectFiles(Directory directory, String prefix, List<String> paths) {
    directory.entries.forEach(
        (name, inode) -> {
          if (inode instanceof Directory child) {
            collectFiles(child, prefix + name + "/", paths);
          } else {
            paths.add(prefix + name);
          }
        });
  }

  private final class OpenFile implements File {
    private final RegularFile file;
    private final int openGeneration = generation;
    private boolean closed;

    OpenFile(RegularFile file) {
      this.file = file;
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      beginOperation(DiskOperation.FILE_WRITE);
      long size = getSize();
      long length = source.remaining();
      if (capacityBytes != DEFAULT_CAPACITY_BYTES && position + length > size) {
        length = Math.max(0, Math.min(length, size + getUsableBytes() - position));
      }
      byte[] bytes = new byte[(int) length];
      source.get(bytes);
      if (simulator.currentThread != null) {
        simulator.currentThread.addDiskWrite(length);
      }
      if (length > 0) {
        file.write(position, bytes);
      }
      if (source.hasRemaining()) {
        throw new DiskFullException("No space left on device: capacityBytes=" + capacityBytes);
      }
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      readCount++;
      SuspendableTask.awaitOperation(DiskOperation.FILE_READ);
      checkOpen();
      int byteCount = file.getContents().read(position, target);
      simulator.chargeThread(byteCount * Costs.FILE_BYTE_NANOS, Costs.FILE_OPERATION_NANOS);
      return byteCount;
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return file.getUsedBytes();
    }

    @Override
    public void truncate(long size) throws IOException {
      beginOperation(DiskOperation.FILE_WRITE);
      checkOpen();
      file.truncate(size);
    }

    @Override
    public void sync() throws IOException {
      beginOperation(DiskOperation.SYNC);
      checkOpen();
      syncCount++;
      chargeSync();
      if (nextSyncFails) {
        nextSyncFails = false;
        file.syncPartially(simulator.getRandom());
        throw new IOException("Injected fsync error");
      }
      file.sync();
    }

    @Override
    public void close() {
      closed = true;
    }

    private void checkOpen() throws ClosedChannelException {
      if (closed || openGeneration != generation) {
        throw new ClosedChannelException();
      }
    }
  }
}
