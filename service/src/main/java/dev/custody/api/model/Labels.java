package dev.custody.api.model;

import java.text.Normalizer;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Label values are compared in Unicode's composed form, because some editors save an accented letter as two code points. */
public final class Labels {
    private Labels() {}

    static boolean containsLabels(Map<String, String> labels, Map<String, String> selector) {
        return selector.entrySet().stream().allMatch(label -> containsLabel(labels, label.getKey(), label.getValue()));
    }

    public static boolean containsLabel(Map<String, String> labels, String key, String value) {
        String actualValue = labels.get(key);
        return actualValue != null && normalizeValue(actualValue).equals(normalizeValue(value));
    }

    static Map<String, String> normalizeLabels(Map<String, String> labels) {
        Map<String, String> normalized = new TreeMap<>(labels);
        normalized.replaceAll((_, value) -> normalizeValue(value));
        return Collections.unmodifiableMap(normalized);
    }

    private static String normalizeValue(String value) {
        return Normalizer.normalize(value, Normalizer.Form.NFC);
    }
}
