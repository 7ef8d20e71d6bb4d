package io.verdict.server.wal;

import io.verdict.runtime.Disk;
import java.io.IOException;
import java.util.List;

/** The directory {@code name} of {@code parent}, as a disk of its own. */
record Subdirectory(Disk parent, String name) implements Disk {
  @Override
  public File openFile(String path) throws IOException {
    return parent.openFile(resolvePath(path));
  }

  @Override
  public boolean exists(String path) throws IOException {
    return parent.exists(resolvePath(path));
  }

  @Override
  public List<String> listDirectory(String directory) throws IOException {
    return parent.listDirectory(resolvePath(directory));
  }

  @Override
  public void rename(String sourcePath, String targetPath) throws IOException {
    parent.rename(resolvePath(sourcePath), resolvePath(targetPath));
  }

  @Override
  public void createLink(String sourcePath, String linkPath) throws IOException {
    parent.createLink(resolvePath(sourcePath), resolvePath(linkPath));
  }

  @Override
  public void delete(String path) throws IOException {
    parent.delete(resolvePath(path));
  }

  @Override
  public void syncDirectory(String directory) throws IOException {
    parent.syncDirectory(resolvePath(directory));
  }

  @Override
  public long getUsableBytes() throws IOException {
    return parent.getUsableBytes();
  }

  private String resolvePath(String path) {
    return path.isEmpty() ? name : name + "/" + path;
  }
}
