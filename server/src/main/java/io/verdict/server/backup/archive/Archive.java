package io.verdict.server.backup.archive;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.verdict.protocol.codec.Codec;
import io.verdict.server.backup.archive.Manifest.DataObject;
import io.verdict.server.backup.archive.Manifest.Section;
import io.verdict.server.identity.RecordFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the objects of a backup. A chain is a full copy of a cluster, followed by its
 * increments. Every method blocks.
 *
 * <p>The objects of a manifest are beside it, in {@code chains/CHAIN/NUMBER_DIVIDED_BY_1000}. An
 * object {@code expired/CHAIN} precedes the deletion of a chain and stays, so that a partly deleted
 * chain is never taken for a damaged one, or the reverse.
 *
 * @param expectedId 0, or the id of the only backup whose manifests and promotion it returns
 */
public record Archive(ObjectStore store, long expectedId) {
  private static final RecordFile<Manifest> MANIFEST_FORMAT =
      new RecordFile<>("manifest", Codec.of(Manifest.class));
  private static final RecordFile<Contents> DATA_FORMAT =
      new RecordFile<>("data", Codec.of(Contents.class));
  private static final RecordFile<Promotion> PROMOTION_FORMAT =
      new RecordFile<>("promotion", Codec.of(Promotion.class));
  private static final RecordFile<Identity> IDENTITY_FORMAT =
      new RecordFile<>("id", Codec.of(Identity.class));
  static final String CHAINS = "chains";
  private static final String DAMAGED = "damaged";
  private static final String CLOSED = "closed";
  private static final String EXPIRED = "expired";
  private static final String MANIFEST_SUFFIX = ".manifest";
  private static final int MANIFESTS_PER_DIRECTORY = 1_000;

  /** A section of a data object. Its id reveals an object that was stored in another's place. */
  record Contents(long objectId, List<Piece> pieces) {}

  /** Distinguishes backups, whatever their URLs are on each machine. The id is not 0. */
  record Identity(long id) {}

  public Archive(ObjectStore store) {
    this(store, /* expectedId= */ 0);
  }

  /** Fails unless the store has the expected backup. It vouches for the reads that precede it. */
  public void checkBackupId() throws IOException {
    if (expectedId == 0) {
      return;
    }

    String path = IDENTITY_FORMAT.path();
    byte[] contents = store.getObject(path);
    if (contents == null) {
      throw new IOException(
          "The object `%s`, which identifies the backup, is missing".formatted(path));
    } else if (decodeObject(path, ByteBuffer.wrap(contents), IDENTITY_FORMAT).id() != expectedId) {
      throw new ArchiveException(
          "Another backup has replaced the one at %s. Put that one back, or empty the data directory"
              .formatted(store.getUrl()));
    }
  }

  /** A manifest names its data objects by unique ids, so those need no such check. */
  private byte @Nullable [] readCheckedObject(String path) throws IOException {
    byte[] contents = store.getObject(path);
    if (contents != null) {
      checkBackupId();
    }
    return contents;
  }

  /** Returns the id of this backup. If it has none yet, {@code randomBits} determine it. */
  public long readOrCreateId(long randomBits) throws IOException {
    String path = IDENTITY_FORMAT.path();
    byte[] contents = store.getObject(path);
    if (contents == null) {
      store.putIfAbsent(path, IDENTITY_FORMAT.encodeRecord(new Identity(randomBits | 1)));
      contents = readWrittenObject(path);
    }
    return decodeObject(path, ByteBuffer.wrap(contents), IDENTITY_FORMAT).id();
  }

  private byte[] readWrittenObject(String path) throws IOException {
    byte[] contents = store.getObject(path);
    if (contents == null) {
      throw new IOException("The store has lost %s after its write".formatted(path));
    }
    return contents;
  }

  /** Returns the chains that have not expired, in ascending order. */
  public List<Integer> listChains() throws IOException {
    List<Integer> chains = new ArrayList<>(listNumbers(CHAINS));
    chains.removeAll(listNumbers(EXPIRED));
    return chains;
  }

  /** Returns null if {@code chain} has no manifest. */
  public @Nullable Manifest findLastManifest(int chain) throws IOException {
    for (int directoryNumber : Lists.reverse(listNumbers(getChainDirectory(chain)))) {
      List<String> names =
          store.listDirectory(
              getDirectory(new PointId(chain, (long) directoryNumber * MANIFESTS_PER_DIRECTORY)));
      for (String name : Lists.reverse(names)) {
        if (name.matches("\\d{12}" + Pattern.quote(MANIFEST_SUFFIX))) {
          return readManifest(
              new PointId(chain, Long.parseLong(name.replace(MANIFEST_SUFFIX, ""))));
        }
      }
    }
    return null;
  }

  public Manifest readManifest(PointId id) throws IOException {
    return checkPresence(id, getManifestPath(id), findManifest(id));
  }

  /** Returns null if the chain ends before {@code id}. */
  public @Nullable Manifest findManifest(PointId id) throws IOException {
    byte[] contents = readCheckedObject(getManifestPath(id));
    return contents == null ? null : checkId(id, decodeManifest(getManifestPath(id), contents));
  }

  private static Manifest decodeManifest(String path, byte[] contents) throws IOException {
    return decodeObject(
        path, ByteBuffer.wrap(ManifestCompression.decompressManifest(contents)), MANIFEST_FORMAT);
  }

  /** Release 0.4 cannot read a manifest that {@code isCompressed}. */
  public static byte[] encodeManifest(Manifest manifest, boolean isCompressed) {
    byte[] contents = MANIFEST_FORMAT.encodeRecord(manifest);
    return isCompressed ? ManifestCompression.compressManifest(contents) : contents;
  }

  private static Manifest checkId(PointId id, Manifest manifest) throws IOException {
    if (!manifest.id().equals(id)) {
      throw new ArchiveException(
          "The backup is damaged: %s is the manifest %s"
              .formatted(getManifestPath(id), manifest.id()));
    }
    return manifest;
  }

  /**
   * Returns false if another archiver has written a manifest with that id. It may be repeated after
   * a failure.
   */
  public boolean writeManifest(Manifest manifest, boolean isCompressed) throws IOException {
    byte[] contents = encodeManifest(manifest, isCompressed);
    String path = getManifestPath(manifest.id());
    store.putIfAbsent(path, contents);
    return Arrays.equals(contents, readWrittenObject(path));
  }

  /** Returns false if the store has lost {@code manifest}, or has another one with its id. */
  public boolean hasManifest(Manifest manifest) throws IOException {
    Manifest stored = findManifest(manifest.id());
    return stored != null && computeChecksum(stored) == computeChecksum(manifest);
  }

  public static long computeChecksum(Manifest manifest) {
    return Hashing.murmur3_128().hashBytes(MANIFEST_FORMAT.encodeRecord(manifest)).asLong();
  }

  /** Returns whether the store has the last byte of an object of the manifest {@code id}. */
  public boolean hasObject(PointId id, DataObject object) throws IOException {
    byte[] lastByte =
        store.getRange(getDataPath(id, object.id()), Math.toIntExact(object.getSizeBytes() - 1), 1);
    return lastByte != null && lastByte.length == 1;
  }

  /**
   * Returns whether the store has the manifests up to {@code last} in two directories: the first,
   * whose objects a lifecycle rule deletes first, and the last.
   */
  public boolean hasSampledManifests(PointId last) throws IOException {
    for (long directoryNumber : ImmutableSet.of(0L, countDirectories(last) - 1)) {
      Set<String> paths = listPaths(last, directoryNumber);
      if (!listPointIds(last, directoryNumber).stream()
          .allMatch(id -> paths.contains(getManifestPath(id)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether one directory has intact manifests up to {@code last}, and every object that
   * they name. It reads each manifest, since failed rounds leave objects that none names.
   */
  public boolean hasAllObjects(PointId last, long directoryNumber) throws IOException {
    Set<String> paths = listPaths(last, directoryNumber);
    try {
      for (PointId id : listPointIds(last, directoryNumber)) {
        if (!readManifest(id).objects().stream()
            .allMatch(object -> paths.contains(getDataPath(id, object.id())))) {
          return false;
        }
      }
      return true;
    } catch (ArchiveException damage) {
      return false;
    }
  }

  /** Returns the number of directories of the chain that ends with {@code last}. */
  public static long countDirectories(PointId last) {
    return last.number() / MANIFESTS_PER_DIRECTORY + 1;
  }

  private Set<String> listPaths(PointId last, long directoryNumber) throws IOException {
    String directory = getDirectory(last.withNumber(directoryNumber * MANIFESTS_PER_DIRECTORY));
    return store.listDirectory(directory).stream()
        .map(name -> directory + "/" + name)
        .collect(Collectors.toSet());
  }

  private static List<PointId> listPointIds(PointId last, long directoryNumber) {
    long firstNumber = directoryNumber * MANIFESTS_PER_DIRECTORY;
    return LongStream.rangeClosed(
            Math.max(1, firstNumber),
            Math.min(last.number(), firstNumber + MANIFESTS_PER_DIRECTORY - 1))
        .mapToObj(last::withNumber)
        .toList();
  }

  /** Makes every archiver continue in a later chain. */
  public void markDamaged(int chain) throws IOException {
    store.putIfAbsent(DAMAGED + "/" + formatNumber(chain), new byte[0]);
  }

  public List<Integer> listDamagedChains() throws IOException {
    return listNumbers(DAMAGED);
  }

  /** Makes every archiver stop before its next manifest, for a promotion. */
  void markClosed() throws IOException {
    store.putIfAbsent(CLOSED, new byte[0]);
  }

  public boolean isMarkedClosed() throws IOException {
    return store.getObject(CLOSED) != null;
  }

  /**
   * Writes an object for the manifest {@code id}. No other object may have {@code uniqueId}. It may
   * be repeated after a failure.
   */
  public DataObject writePieces(PointId id, long uniqueId, List<Piece> pieces) throws IOException {
    Map<Integer, List<Piece>> piecesByGroupId =
        pieces.stream()
            .collect(Collectors.groupingBy(Piece::groupId, TreeMap::new, Collectors.toList()));
    List<Section> sections = new ArrayList<>();
    List<byte[]> encodedSections = new ArrayList<>();
    piecesByGroupId.forEach(
        (groupId, groupPieces) -> {
          byte[] encoded = DATA_FORMAT.encodeRecord(new Contents(uniqueId, groupPieces));
          sections.add(new Section(groupId, encoded.length));
          encodedSections.add(encoded);
        });
    store.putIfAbsent(
        getDataPath(id, uniqueId), Bytes.concat(encodedSections.toArray(byte[][]::new)));
    return new DataObject(uniqueId, pieces.get(0) instanceof Piece.Keys, sections);
  }

  /** Reads a range of an object of the manifest {@code id}, with one request. */
  public List<Piece> readPieces(PointId id, ObjectRange range) throws IOException {
    String path = getDataPath(id, range.objectId());
    byte[] bytes =
        checkPresence(id, path, store.getRange(path, range.getOffset(), range.getLength()));
    if (bytes.length < range.getLength()) {
      throw new ArchiveException("The backup is damaged: %s is truncated".formatted(path));
    }
    List<Piece> pieces = new ArrayList<>();
    for (ObjectRange.Slice slice : range.slices()) {
      ByteBuffer section =
          ByteBuffer.wrap(bytes).slice(slice.offset() - range.getOffset(), slice.length());
      Contents contents = decodeObject(path, section, DATA_FORMAT);
      if (contents.objectId() != range.objectId()) {
        throw new ArchiveException(
            "The backup is damaged: %s is the object %016x".formatted(path, contents.objectId()));
      }
      pieces.addAll(contents.pieces());
    }
    return pieces;
  }

  public Optional<Promotion> findPromotion() throws IOException {
    byte[] contents = readCheckedObject(PROMOTION_FORMAT.path());
    return contents == null
        ? Optional.empty()
        : Optional.of(
            decodeObject(PROMOTION_FORMAT.path(), ByteBuffer.wrap(contents), PROMOTION_FORMAT));
  }

  /** Returns the first promotion that was written. */
  Promotion writePromotion(Promotion promotion) throws IOException {
    String path = PROMOTION_FORMAT.path();
    store.putIfAbsent(path, PROMOTION_FORMAT.encodeRecord(promotion));
    return decodeObject(path, ByteBuffer.wrap(readWrittenObject(path)), PROMOTION_FORMAT);
  }

  public void expireChain(int chain) throws IOException {
    store.putIfAbsent(EXPIRED + "/" + formatNumber(chain), new byte[0]);
  }

  public void deleteExpiredChains() throws IOException {
    List<Integer> chains = new ArrayList<>(listNumbers(CHAINS));
    chains.retainAll(listNumbers(EXPIRED));
    for (int chain : chains) {
      store.deleteDirectory(getChainDirectory(chain));
    }
  }

  private <T> T checkPresence(PointId id, String path, @Nullable T contents) throws IOException {
    if (contents == null) {
      throw new ArchiveException(
          listNumbers(EXPIRED).contains(id.chain())
              ? "The restore points of chain %d have expired".formatted(id.chain())
              : "The backup is incomplete: %s is missing".formatted(path));
    }

    return contents;
  }

  private static <T> T decodeObject(String path, ByteBuffer contents, RecordFile<T> format)
      throws IOException {
    T value = format.withPath(path).decodeRecord(contents);
    if (value == null) {
      throw new ArchiveException(
          "The backup is damaged: %s does not match its checksum".formatted(path));
    }
    return value;
  }

  List<Integer> listNumbers(String directory) throws IOException {
    return store.listDirectory(directory).stream()
        .filter(name -> name.matches("\\d{6,10}") && Ints.tryParse(name) != null)
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  static String getDataPath(PointId id, long objectId) {
    return String.format(
        Locale.ROOT, "%s/%012d-%016x.data", getDirectory(id), id.number(), objectId);
  }

  private static String getManifestPath(PointId id) {
    return String.format(Locale.ROOT, "%s/%012d%s", getDirectory(id), id.number(), MANIFEST_SUFFIX);
  }

  private static String getDirectory(PointId id) {
    return getChainDirectory(id.chain())
        + "/"
        + formatNumber(id.number() / MANIFESTS_PER_DIRECTORY);
  }

  private static String getChainDirectory(int chain) {
    return CHAINS + "/" + formatNumber(chain);
  }

  static String formatNumber(long number) {
    return String.format(Locale.ROOT, "%06d", number);
  }
}
