package io.verdict.client.internal.admin;

import static io.verdict.client.internal.admin.LookupWindow.INITIAL_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.verdict.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LookupWindowTest {
  private static final int LOOKUP_COUNT = 100;

  private final LookupWindow window = new LookupWindow();
  private final List<LookupWindow.Lookup> lookups = new ArrayList<>();
  private final List<Integer> startedIndexes = new ArrayList<>();

  @BeforeEach
  void submitLookups() {
    for (int count = 0; count < LOOKUP_COUNT; count++) {
      int index = count;
      lookups.add(window.new Lookup(() -> startedIndexes.add(index)));
      lookups.get(index).submitLookup();
    }
    assertThat(startedIndexes).hasSize(INITIAL_SIZE);
    startedIndexes.clear();
  }

  @Test
  void startsTheTwoNewestLookupsForEachAnswer() {
    answerLookup(0);

    assertThat(startedIndexes).containsExactly(LOOKUP_COUNT - 1, LOOKUP_COUNT - 2);
  }

  @Test
  void shrinksWithEachRefusal() {
    lookups.get(0).recordResponse(ErrorCode.OVERLOADED);
    lookups.get(1).recordResponse(ErrorCode.OVERLOADED);

    answerLookup(2);

    assertThat(startedIndexes).isEmpty();
  }

  @Test
  void neverStartsAnExpiredLookup() {
    lookups.forEach(LookupWindow.Lookup::endLookup);

    window.startLookups();

    assertThat(startedIndexes).isEmpty();
  }

  private void answerLookup(int index) {
    lookups.get(index).recordResponse(ErrorCode.NONE);
    lookups.get(index).endLookup();
    window.startLookups();
  }
}
