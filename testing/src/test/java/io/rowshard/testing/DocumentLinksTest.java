package io.rowshard.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Requires an existing file and heading for each relative Markdown link and for each alert. */
final class DocumentLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)#?([^)]*)\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");
  private static final Pattern ALERT = Pattern.compile("- alert: (\\w+)");

  @Test
  void linksResolve() throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    int linkCount = 0;
    for (Path document : listDocuments()) {
      for (MatchResult link : LINK.matcher(Files.readString(document)).results().toList()) {
        linkCount++;
        Path target = link.group(1).isEmpty() ? document : document.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || (!anchor.isEmpty() && !listAnchors(target).contains(anchor))) {
          brokenLinks.add(document + ": " + link.group());
        }
      }
    }

    assertThat(linkCount).isPositive();
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void eachAlertHasARunbook() throws IOException {
    List<String> alertAnchors =
        ALERT
            .matcher(Files.readString(ROOT.resolve("deploy/alerts.yml")))
            .results()
            .map(alert -> alert.group(1).toLowerCase(Locale.ROOT))
            .toList();

    assertThat(alertAnchors)
        .isNotEmpty()
        .isSubsetOf(listAnchors(ROOT.resolve("docs/operations/runbooks.md")));
  }

  private static List<Path> listDocuments() throws IOException {
    List<Path> documents = new ArrayList<>();
    Files.walkFileTree(
        ROOT,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            return directory.endsWith("target")
                    || directory.endsWith(".git")
                    || directory.endsWith("node_modules")
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (file.toString().endsWith(".md")) {
              documents.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    return documents;
  }

  /** Returns the anchors that GitHub derives from the headings of {@code document}. */
  private static List<String> listAnchors(Path document) throws IOException {
    return HEADING
        .matcher(Files.readString(document))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(heading -> heading.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }
}
