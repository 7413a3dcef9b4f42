package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium. Each action waits until the page allows it. */
final class Browser implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  private final ChromeDriver driver;

  Browser() {
    var options =
        new ChromeOptions()
            .setBinary(findProgram("chromium"))
            .addArguments("--headless", "--disable-gpu", "--disable-quic", "--no-first-run")
            .addArguments("--disable-background-networking", "--disable-component-update")
            .addArguments("--disable-sync", "--disable-dev-shm-usage", "--window-size=1360,1100")
            .addArguments("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    // Each test server has a new certificate authority.
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder().usingDriverExecutable(findProgram("chromedriver"));
    driver = new ChromeDriver(service.build(), options);
  }

  void openPage(URI url) {
    // Otherwise a URL that differs only in its fragment would not load the page again.
    driver.get("about:blank");
    driver.get(url.toString());
  }

  void navigateBack() {
    driver.navigate().back();
  }

  void executeScript(String script) {
    driver.executeScript(script);
  }

  /** Clicks the first link, button or summary with {@code label}. */
  void clickLabel(String label) {
    By locator =
        By.xpath(
            "//*[self::a or self::button or self::summary][normalize-space()='" + label + "']");
    waitUntil(() -> driver.findElement(locator).click());
  }

  void typeText(String cssSelector, String text) {
    waitUntil(() -> driver.findElement(By.cssSelector(cssSelector)).sendKeys(text));
  }

  void waitForText(String... expectedTexts) {
    waitUntil(
        () ->
            assertThat((String) driver.executeScript("return document.body.innerText"))
                .contains(expectedTexts));
  }

  /** Waits until the visible elements that match {@code cssSelector} have exactly these texts. */
  void waitForElements(String cssSelector, String... expectedTexts) {
    waitUntil(
        () ->
            assertThat(
                    (List<?>)
                        driver.executeScript(
                            "return [...document.querySelectorAll(arguments[0])]"
                                + ".filter(element => element.checkVisibility())"
                                + ".map(element => element.innerText)",
                            cssSelector))
                .isEqualTo(List.of(expectedTexts)));
  }

  String getStyle(String cssSelector, String propertyName) {
    return driver.findElement(By.cssSelector(cssSelector)).getCssValue(propertyName);
  }

  int countElements(String cssSelector) {
    return driver.findElements(By.cssSelector(cssSelector)).size();
  }

  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  void waitUntil(Runnable assertion) {
    await()
        .atMost(WAIT_TIMEOUT)
        .ignoreExceptionsInstanceOf(WebDriverException.class)
        .untilAsserted(assertion::run);
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findProgram(String name) {
    Optional<File> program =
        Splitter.on(File.pathSeparator)
            .splitToStream(System.getenv("PATH"))
            .map(directory -> new File(directory, name))
            .filter(File::canExecute)
            .findFirst();
    String message = "The console tests need " + name + " on PATH";
    assumeTrue(program.isPresent() || "true".equals(System.getenv("CI")), message);
    return program.orElseThrow(() -> new IllegalStateException(message));
  }
}
