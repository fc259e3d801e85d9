package dev.custody.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ExportNameTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
        # text,                          groupName, diskName, epoch, backupId
        orders/db-data,                  orders,    db-data,  ,
        orders/db-data@7,                orders,    db-data,  7,
        backup/data,                     backup,    data,     ,
        backup:eu.orders.e3-0000002a/db, eu.orders, db,       ,      eu.orders.e3-0000002a
        """)
    void parsesAndFormatsValidNames(String text, String groupName, String diskName, Long epoch, String backupId) {
        var expected = new ExportName(groupName, diskName, epoch, backupId);

        assertThat(ExportName.parseName(text)).isEqualTo(expected).hasToString(text);
    }

    @ParameterizedTest
    @CsvSource({"read-only:orders/data,,, true", "read-only:orders/data@3, 3,, true", "orders/data@3/17, 3, 17, false"})
    void parsesReadOnlyPrefixAndInstanceNumber(String text, Long epoch, Long instanceNumber, boolean isReadOnly) {
        assertThat(ExportName.parseName(text))
                .isEqualTo(new ExportName("orders", "data", epoch, null, null, instanceNumber, isReadOnly))
                .hasToString(text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "orders",
                "orders/",
                "/data",
                "../x",
                "orders/../x",
                "orders/data@",
                "orders/data@-1",
                "orders/data@1@2",
                "orders/data@99999999999999999999",
                "orders/data\n",
                "read-only:orders/data@1/2",
                "read-only:read-only:orders/data",
                "orders/data@1/-2",
                "backup:/data",
                "backup:orders/data",
                "backup:orders.e1-00/data@1",
                "backup:../x.e1/data"
            })
    void rejectsMalformedNames(String text) {
        assertThat(ExportName.parseName(text)).isNull();
    }
}
