# NumPy from `pip install --target` failed a job

**Showed.** With NumPy in a folder on `PYTHONPATH`, a step that used it was refused.

**Found by.** An independent test.

**Cause.** Only `site-packages` and `dist-packages` counted as installed, so NumPy was fingerprinted as the user's own code.

**Fix.** A name in an import folder is installed if a `RECORD` of a package there lists it. The user's own modules in the same folder still count.

**Test.** `test_a_package_from_pip_install_target_is_not_the_users_own_code`.

**Cost.** One listing of each import folder that has a loaded module.
