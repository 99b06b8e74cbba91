# A renamed sample's delivered folder was open, though its old one was closed

**Showed.** `DIR/A` had mode 700. The sample was renamed, or its name was swapped with another's, and the same reads were delivered in a folder of mode 755.

**Found by.** An independent test.

**Cause.** Access was carried over only from a folder of the same name.

**Fix.** Planning asks the job which strays, misfits and replaced folders hold a sample's rows under another name (`Delivery::former_names`). The new folder and its files lose every right that is denied under that name. They gain none from it, since the name may have been another patient's.

**Test.** `access::a_renamed_samples_folder_is_closed_as_its_old_one_was`.

**Cost.** Each launch reads the manifests of those folders. After a swap, both folders are as closed as either was. A sample whose name and rows both change is not recognised.
