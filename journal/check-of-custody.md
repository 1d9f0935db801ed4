# An independent check of custody
