# `010` was read as 8, and `Müller` reached a server as `M?ller`

- **Found by** an independent, model-run test of the code against its dependencies, and one of servers.
- **Symptom.** Zero-padded boot orders and sizes were octal. Without a locale, non-ASCII characters of a parameter became `?`.
- **Cause.** Jackson follows YAML 1.1, and the JVM encodes a child's environment with the locale's character set.
- **Fix.** A numeric key refuses an octal, hexadecimal or empty value, and any key a custom tag, with the line. The launcher sets
  `LC_ALL=C.UTF-8` unless the locale is UTF-8.
- **Cost.** Such files are refused. Servers inherit that variable. A label `.inf` still needs quotes.
- **Tests.** `YamlFilesTest.namesFileLineAndKeyOfError`; `LauncherLocaleTest`.
