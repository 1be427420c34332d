"""Headless Chromium, as a laptop or a phone. Set SCREENSHOTS to a folder to keep pictures."""

import contextlib
import os
import shutil
import urllib.parse
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.action_chains import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.support.wait import WebDriverWait

CHROMIUM_FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync""".split()


@contextlib.contextmanager
def chromium():
    options = webdriver.ChromeOptions()
    for flag in CHROMIUM_FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


class Page:
    def __init__(self, driver):
        self.driver = driver
        self.resize(1280, 1000)

    def resize(self, width, height, phone=False):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": phone}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.driver.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": phone})

    def open(self, api, view="overview", **settings):
        self.driver.get("about:blank")
        self.driver.get(f"{api}/#/{view}?{urllib.parse.urlencode(settings)}")

    def settings(self):
        return dict(urllib.parse.parse_qsl(self.driver.current_url.partition("?")[2]))

    def until(self, selector, action):
        """Retries, because the page redraws itself every second."""
        wait = WebDriverWait(self.driver, 90, 0.1, [StaleElementReferenceException])
        return wait.until(lambda driver: action(driver.find_element(By.CSS_SELECTOR, selector)), selector)

    def text(self, selector, containing=""):
        return self.until(selector, lambda element: containing in element.text and element.text)

    def texts(self, selector):
        """Of all that match now, read at one moment."""
        script = "return [...document.querySelectorAll(arguments[0])].map((element) => element.innerText)"
        return self.driver.execute_script(script, selector)

    def column(self, card, heading):
        self.text(f"{card} tbody tr")
        return self.texts(f"{card} td[data-heading='{heading}']")

    def box(self, selector):
        """Scrolls to it, and returns its place in the window."""
        script = "arguments[0].scrollIntoView({block: 'center'}); return arguments[0].getBoundingClientRect().toJSON()"
        return self.until(selector, lambda element: self.driver.execute_script(script, element))

    def click(self, selector):
        self.until(selector, lambda element: element.click() or True)

    def type(self, selector, *keys):
        self.until(selector, lambda element: element.send_keys(*keys) or True)

    def press(self, *keys):
        ActionChains(self.driver).send_keys(*keys).perform()

    def has_focus(self, selector):
        return self.driver.execute_script("return document.activeElement.matches(arguments[0])", selector)

    def touch(self, selector, *shares):
        """One finger, from the first share of the element's width to the last."""
        box = self.box(selector)
        for index, share in enumerate(shares):
            point = {"x": box["x"] + share * box["width"], "y": box["y"] + box["height"] / 2}
            event = {"type": "touchMove" if index else "touchStart", "touchPoints": [point]}
            self.driver.execute_cdp_cmd("Input.dispatchTouchEvent", event)
        self.driver.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": "touchEnd", "touchPoints": []})

    def overflow(self):
        """The most pixels that the page, or a table in it, must be scrolled sideways."""
        return self.driver.execute_script(
            "return Math.max(...[...document.querySelectorAll('html, .scroll:has(table)')]"
            ".map((element) => element.scrollWidth - element.clientWidth))"
        )

    def errors(self):
        return [entry for entry in self.driver.get_log("browser") if entry["level"] == "SEVERE"]

    def keep_picture(self, name):
        if folder := os.environ.get("SCREENSHOTS"):
            self.driver.save_screenshot(str(Path(folder) / f"{name}.png"))
